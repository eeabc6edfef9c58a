"""`tasuki demo`: a narrated run through the whole product, on the examples."""

import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from tasuki.cli.cluster import PANEL
from tasuki.cli.examples import EXAMPLES
from tasuki.cli.exits import ExitCode
from tasuki.errors import NotFoundError

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def demo(
    stay: Annotated[
        bool, typer.Option("--stay", help="Keep the fabric and its traffic up afterwards.")
    ] = False,
    stock: Annotated[
        bool, typer.Option("--stock", help="Run it on a lab of the simple_switch_grpc on PATH.")
    ] = False,
    pause: Annotated[float, typer.Option(min=0, metavar="SECONDS", help="Between the steps.")] = 2.0,
    examples: Annotated[
        Path, typer.Option(help="The examples folder.", show_default="those that Tasuki comes with")
    ] = EXAMPLES,
) -> None:
    """Start a fabric, deploy three programs, and edit and drain under traffic that is checked byte for byte.

    It exits 1 if a packet was lost or wrong.

    Examples:
      tasuki demo
      tasuki demo --stay
      tasuki demo --stock
    """
    from tasuki.cli.demo.tour import give_tour

    if not (examples / "fabric.json").is_file():
        raise NotFoundError(
            f"{examples} has no fabric.json. Give a checkout's examples folder as --examples."
        )
    # So that being terminated also stops the cluster and removes its folder.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="tasuki-demo-") as state:
        if not give_tour(examples, Path(state), pause_s=pause, stay=stay, stock=stock):
            raise typer.Exit(ExitCode.ERROR)
