"""Gathers the groups of commands, and turns their errors into messages and exit codes."""

from typing import Annotated

import typer

from tasuki.cli import cluster, demo, generate, place, remote, store, traffic
from tasuki.cli.exits import ExitCode
from tasuki.errors import TasukiError

app = typer.Typer(
    name="tasuki",
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)
app.add_typer(remote.app)
app.add_typer(place.app)
app.add_typer(demo.app)
app.add_typer(cluster.app)
app.add_typer(traffic.app)
app.add_typer(generate.app)
app.add_typer(cluster.node_app, name="node", rich_help_panel=cluster.PANEL)
app.add_typer(cluster.fabric_app, name="fabric", rich_help_panel=cluster.PANEL)
app.add_typer(cluster.cluster_app, name="cluster", rich_help_panel=cluster.PANEL)
app.add_typer(store.app, name="store", rich_help_panel=cluster.PANEL)


def _show_version(wanted: bool) -> None:
    if wanted:
        from importlib.metadata import version

        typer.echo(f"tasuki {version('tasuki')}")
        raise typer.Exit


@app.callback()
def _root(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, is_eager=True, help="Show the version.")
    ] = False,
) -> None:
    """Split P4 programs across a fabric of switches, and change them without losing a packet."""


def main() -> None:
    try:
        app()
    except (TasukiError, OSError) as error:
        typer.echo(f"{typer.style('error:', fg='red', bold=True)} {error}", err=True)
        raise SystemExit(ExitCode.ERROR) from None
