"""`tenant add`, `list` and `remove`."""

import ipaddress
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.options import remote

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session

app = typer.Typer(no_args_is_help=True, help="Give tenants tokens, endpoints and VNIs.")

TenantName = Annotated[str, typer.Argument(help="The tenant. Its deployments are named TENANT.NAME.")]


def _network(text: str) -> str:
    try:
        return str(ipaddress.ip_network(text))
    except ValueError:
        raise typer.BadParameter(f"{text} is no network such as 198.18.0.0/24") from None


@app.command()
@remote
def add(
    session: "Session",
    name: TenantName,
    vnis: Annotated[list[str], typer.Option("--vni", metavar="FIRST-LAST", help="Its VNIs. Repeat it.")],
    endpoints: Annotated[
        list[str] | None,
        typer.Option("--endpoint", help="Where its ports may be. Repeat it.", show_default="anywhere"),
    ] = None,
    most_deployments: Annotated[int, typer.Option(min=0, max=10_000, help="How many it may have.")] = 16,
    senders: Annotated[
        list[str] | None,
        typer.Option(
            "--sender",
            metavar="NETWORK",
            parser=_network,
            help="Who may send on its VNIs. Repeat it.",
            show_default="anyone",
        ),
    ] = None,
    receivers: Annotated[
        list[str] | None,
        typer.Option(
            "--receiver",
            metavar="NETWORK",
            parser=_network,
            help="What its deliver_to may name. Repeat it.",
            show_default="the cluster's",
        ),
    ] = None,
) -> None:
    """Add a tenant, and show its token this once. Adding it again replaces its rights and its token.

    Example:
      tasuki tenant add acme --vni 7000-7099 --endpoint pod0-rack0 --endpoint pod1-rack0
    """
    from tasuki import api

    wanted = api.TenantRequest(
        vnis=list(map(_vni_range, vnis)),
        endpoints=endpoints or None,
        most_deployments=most_deployments,
        senders=senders or None,
        receivers=receivers or None,
    )
    tenant = session.client.put_tenant(name, wanted)
    session.say(
        tenant, f"Give {name} its token, which is not shown again:\n  export TASUKI_TOKEN={tenant.token}"
    )


@app.command("list")
@remote
def list_tenants(session: "Session") -> None:
    """List the tenants and their rights.

    Example:
      tasuki tenant list
    """
    from tasuki.cli import display

    session.show(session.client.tenants(), display.tenants)


@app.command()
@remote
def remove(session: "Session", name: TenantName) -> None:
    """Remove a tenant that has no deployments. Its token stops working at once.

    Example:
      tasuki tenant remove acme
    """
    session.client.remove_tenant(name)
    session.say({"name": name, "removed": True}, f"Tenant {name} is removed.")


def _vni_range(text: str) -> "api.VniRange":
    from tasuki import api

    first, _, last = text.partition("-")
    try:
        return api.VniRange(first=int(first), last=int(last or first))
    except ValueError:
        raise typer.BadParameter(f"{text} is no VNI, nor a range such as 7000-7099") from None
