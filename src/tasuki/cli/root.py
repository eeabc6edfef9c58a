"""Gathers the groups of commands, and turns their errors into messages and exit codes."""

import io
import sys
from typing import Annotated, Any, NoReturn

import typer
from typer.core import TyperGroup

from tasuki import __version__
from tasuki.cli import cluster, demo, generate, membership, monitoring, place, remote, store, traffic
from tasuki.cli.exits import ExitCode
from tasuki.cli.remote import hardware
from tasuki.errors import TasukiError
from tasuki.values.printable import printable


class _Root(TyperGroup):
    """Keeps `<bool>` out of every help text, where it would suggest that a flag takes a value."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        commands: list[Any] = [self]
        for command in commands:
            commands += getattr(command, "commands", {}).values()
            for parameter in command.get_params(ctx):
                if getattr(parameter, "is_flag", False):
                    parameter.metavar = ""
        return super().parse_args(ctx, args)


app = typer.Typer(
    cls=_Root,
    name="tasuki",
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)
app.add_typer(remote.app)
app.add_typer(place.app)
app.add_typer(demo.app)
app.add_typer(cluster.app)
app.add_typer(monitoring.app)
app.add_typer(traffic.app)
app.add_typer(generate.app)
app.add_typer(cluster.node_app, name="node", rich_help_panel=cluster.PANEL)
app.add_typer(hardware.fabric_app, name="fabric", rich_help_panel=remote.fabric.PANEL)
cluster.cluster_app.add_typer(membership.app)
app.add_typer(cluster.cluster_app, name="cluster", rich_help_panel=cluster.PANEL)
app.add_typer(store.app, name="store", rich_help_panel=cluster.PANEL)


def _show_version(wanted: bool) -> None:
    if wanted:
        typer.echo(f"tasuki {__version__}")
        raise typer.Exit


@app.callback()
def _root(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, is_eager=True, help="Show the version.")
    ] = False,
) -> None:
    """Split P4 programs across a fabric of switches, and change them without losing a packet."""


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):  # A locale's own encoding may lack the arrows in a status.
        sys.stdout.reconfigure(encoding="utf-8", errors=sys.stdout.errors)
    try:
        app()
    except (TasukiError, OSError) as error:
        _fail(str(error))
    except ModuleNotFoundError as error:
        from importlib.metadata import distributions

        if any(distributions(name="tasuki")):
            raise
        _fail(f"This command needs all of Tasuki, and only tasuki-client is installed ({error}).")


def _fail(message: str) -> NoReturn:
    typer.echo(f"{typer.style('error:', fg='red', bold=True)} {printable(message)}", err=True)
    raise SystemExit(ExitCode.ERROR) from None
