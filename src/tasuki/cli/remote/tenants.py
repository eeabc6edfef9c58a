"""`tenant add`, `set`, `rotate`, `list` and `remove`."""

import ipaddress
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.options import remote
from tasuki.errors import ConflictError

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session

app = typer.Typer(no_args_is_help=True, help="Give tenants tokens, endpoints and VNIs.")

TenantName = Annotated[str, typer.Argument(help="The tenant. Its deployments are named TENANT.NAME.")]
Vnis = typer.Option("--vni", metavar="FIRST-LAST", help="Its VNIs. Repeat it.")
Endpoints = Annotated[list[str] | None, typer.Option("--endpoint", help="Where its ports may be. Repeat it.")]
MostDeployments = Annotated[int | None, typer.Option(min=0, max=10_000, help="How many it may have.")]
MostPortPairs = Annotated[
    int | None, typer.Option(min=0, help="Of all its deployments: n ports make n² pairs.")
]
LinkShare = Annotated[float | None, typer.Option(min=0, max=1, help="Of any link, that it may reserve.")]
RoomShare = Annotated[float | None, typer.Option(min=0, max=1, help="Of the fabric's tables and memory.")]


def _network(text: str) -> str:
    try:
        return str(ipaddress.ip_network(text))
    except ValueError:
        raise typer.BadParameter(f"{text} is no network such as 198.18.0.0/24") from None


Senders = Annotated[
    list[str] | None,
    typer.Option("--sender", metavar="NETWORK", parser=_network, help="Who may send on its VNIs. Repeat it."),
]
Receivers = Annotated[
    list[str] | None,
    typer.Option(
        "--receiver", metavar="NETWORK", parser=_network, help="What its deliver_to may name. Repeat it."
    ),
]


@app.command()
@remote
def add(
    session: "Session",
    name: TenantName,
    vnis: Annotated[list[str], Vnis],
    endpoints: Endpoints = None,
    most_deployments: MostDeployments = None,
    most_port_pairs: MostPortPairs = None,
    link_share: LinkShare = None,
    room_share: RoomShare = None,
    senders: Senders = None,
    receivers: Receivers = None,
) -> None:
    """Add a tenant, and show its token this once.

    By default it may have 16 deployments at any endpoint, 2,048 pairs of ports, 25% of any link
    and 40% of the fabric's room. It may deliver wherever the cluster may. With several tenants, only the
    cluster's machines and the hosts that --sender names may send on its VNIs.

    Example:
      tasuki tenant add acme --vni 7000-7099 --endpoint pod0-rack0 --endpoint pod1-rack0
    """
    if any(tenant.name == name for tenant in session.client.tenants()):
        raise ConflictError(
            f"Tenant {name} exists. `tasuki tenant rotate {name}` gives it a new token, "
            f"and `tasuki tenant set {name}` changes its rights."
        )
    wanted = _request(
        vnis,
        endpoints=endpoints,
        most_deployments=most_deployments,
        most_port_pairs=most_port_pairs,
        link_share=link_share,
        room_share=room_share,
        senders=senders,
        receivers=receivers,
    )
    _show_token(session, session.client.put_tenant(name, wanted))


@app.command("set")
@remote
def set_rights(
    session: "Session",
    name: TenantName,
    vnis: Annotated[list[str] | None, Vnis] = None,
    endpoints: Endpoints = None,
    anywhere: Annotated[bool, typer.Option("--anywhere", help="Allow its ports at every endpoint.")] = False,
    most_deployments: MostDeployments = None,
    most_port_pairs: MostPortPairs = None,
    link_share: LinkShare = None,
    room_share: RoomShare = None,
    senders: Senders = None,
    receivers: Receivers = None,
) -> None:
    """Change some of a tenant's rights. The others, its token and its deployments stay as they are.

    Example:
      tasuki tenant set acme --most-deployments 32
    """
    if anywhere and endpoints:
        raise typer.BadParameter("give --anywhere or --endpoint, and not both")
    wanted = _request(
        vnis,
        endpoints=endpoints,
        most_deployments=most_deployments,
        most_port_pairs=most_port_pairs,
        link_share=link_share,
        room_share=room_share,
        senders=senders,
        receivers=receivers,
    )
    if anywhere:
        wanted = wanted.model_copy(update={"endpoints": None})
    session.say(session.client.change_tenant(name, wanted), f"The rights of {name} are set.")


@app.command()
@remote
def rotate(session: "Session", name: TenantName) -> None:
    """Give a tenant a new token, and show it this once. The old one stops working, and its rights stay.

    Example:
      tasuki tenant rotate acme
    """
    _show_token(session, session.client.rotate_token(name))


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


def _request(vnis: list[str] | None, **rights: object) -> "api.TenantRequest":
    """Name only the rights that were given on the command line."""
    from tasuki import api

    rights["vnis"] = list(map(_vni_range, vnis)) if vnis else None
    return api.TenantRequest.model_validate(
        {key: right for key, right in rights.items() if right is not None}
    )


def _show_token(session: "Session", tenant: "api.NewTenant") -> None:
    message = f"Give {tenant.name} its token, which is not shown again:\n  export TASUKI_TOKEN={tenant.token}"
    session.say(tenant, message)
    for warning in tenant.warnings:
        typer.echo(f"warning: {warning}", err=True)


def _vni_range(text: str) -> "api.VniRange":
    from tasuki import api

    first, _, last = text.partition("-")
    try:
        return api.VniRange(first=int(first), last=int(last or first))
    except ValueError:
        raise typer.BadParameter(f"{text} is no VNI, nor a range such as 7000-7099") from None
