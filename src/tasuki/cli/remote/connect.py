"""`tasuki connect`: a deployment as one P4Runtime switch on a local port."""

import ipaddress
import sys
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.deployments import PANEL
from tasuki.cli.remote.options import Name, remote
from tasuki.errors import InputError

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
@remote
def connect(
    session: "Session",
    name: Name,
    *,
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="Where to serve it.")] = "127.0.0.1:9559",
    device_id: Annotated[int, typer.Option(min=0, max=2**64 - 1, help="The device id that it has.")] = 1,
    allow_user: Annotated[
        list[int] | None, typer.Option(metavar="UID", min=0, help="Also serve this user of the machine.")
    ] = None,
    allow_from: Annotated[
        list[str] | None,
        typer.Option(metavar="CIDR", help="Also serve the other machines and containers in this network."),
    ] = None,
) -> None:
    """Serve a deployment here as one P4Runtime switch, for your own controller.

    It stays in the foreground. It serves only your own user and root. Whoever else you allow acts with your
    token.

    Example:
      tasuki connect firewall --listen 127.0.0.1:9559
    """
    from tasuki.net.addresses import host_and_port
    from tasuki.wire.directory import Address
    from tasuki.wire.p4runtime.connect import Credentials, Guests, run_proxy

    try:
        guests = Guests(tuple(allow_user or ()), tuple(map(ipaddress.ip_network, allow_from or ())))
    except ValueError as error:
        raise InputError(f"--allow-from: {error}.") from None
    address, client = Address(*host_and_port(listen, "--listen:", may_be_zero=True)), session.client
    deployment = client.deployment(name)
    credentials = Credentials(client.urls, client.token, client.authority, client.users)

    def announce(at: Address) -> None:
        print(f"{deployment.name} is device {device_id} at {at}. Ctrl-C ends this.", file=sys.stderr)

    run_proxy(address, credentials, deployment.name, device_id, guests=guests, on_listening=announce)
