"""`token add`, `list` and `remove`."""

from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.options import duration_s, remote

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer(no_args_is_help=True, help="Give each person and program a token of its own.")

_LONGEST_LIFETIME_S = 1e10

TokenName = Annotated[str, typer.Argument(help="NAME, or for the operator TENANT/NAME.")]


class TokenRole(StrEnum):
    WRITE = "write"
    READ = "read"
    METRICS = "metrics"


def _lifetime_s(text: str) -> float:
    if not 0 < (lifetime_s := duration_s(text) or 0) <= _LONGEST_LIFETIME_S:
        raise typer.BadParameter(f"{text!r} is no lifetime such as 12h or 90d")
    return lifetime_s


@app.command()
@remote
def add(
    session: "Session",
    name: TokenName,
    role: Annotated[
        TokenRole, typer.Option(help="All that you may do, only reads and plans, or only metrics.")
    ] = (TokenRole.WRITE),
    lifetime_s: Annotated[
        float | None,
        typer.Option("--expires", parser=_lifetime_s, metavar="AFTER", help="Such as 12h or 90d."),
    ] = None,
) -> None:
    """Make a named token, and show it this once. The audit trail and the versions name it.

    Examples:
      tasuki token add ci --expires 90d
      tasuki token add acme/support --role read --expires 8h
    """
    from tasuki import api

    owner, _, name = name.rpartition("/")
    wanted = api.TokenRequest(role=role.value, lifetime_s=lifetime_s)
    made = session.client.add_token(name, wanted, tenant=owner or None)
    session.say(made, f"The token {made.name} is not shown again:\n  export TASUKI_TOKEN={made.token}")


@app.command("list")
@remote
def list_tokens(session: "Session") -> None:
    """List the named tokens that are good.

    Example:
      tasuki token list
    """
    from tasuki.cli import display

    session.show(session.client.tokens(), display.tokens)


@app.command()
@remote
def remove(session: "Session", name: TokenName) -> None:
    """End a named token at once.

    Example:
      tasuki token remove ci
    """
    owner, _, short_name = name.rpartition("/")
    session.client.remove_token(short_name, tenant=owner or None)
    session.say({"name": name, "removed": True}, f"The token {name} is removed.")
