"""`capacity`, `quotas` and `maintain`: what can be spared, and taking the fabric through maintenance."""

import os
import subprocess
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.fabric import PANEL, Patterns, matching
from tasuki.cli.remote.options import Timeout, remote
from tasuki.errors import ConflictError

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

_USUAL_WAVES = 20

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
@remote
def capacity(session: "Session") -> None:
    """Show use by resource, domain and tenant, what still fits, and what each large failure would strand.

    Example:
      tasuki capacity
    """
    from tasuki.cli import display

    with session.progress("Adding up"):
        found = session.client.capacity()
    session.show(found, display.capacity)


@app.command(rich_help_panel=PANEL)
@remote
def quotas(session: "Session") -> None:
    """Show what you use of each of your quotas. The operator sees every tenant's.

    Example:
      tasuki quotas
    """
    from tasuki.cli import display

    session.show(session.client.quotas(), display.quotas)


@app.command(rich_help_panel=PANEL)
@remote
def maintain(
    session: "Session",
    patterns: Patterns = None,
    run: Annotated[
        str | None,
        typer.Option(metavar="COMMAND", help="For the shell, once a wave is drained. See $TASUKI_SWITCHES."),
    ] = None,
    at_once: Annotated[
        int | None, typer.Option(min=1, help="The most switches in a wave.", show_default="5% of all")
    ] = None,
    done: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="A file that lists finished switches, which are then passed over."),
    ] = None,
    name: Annotated[str, typer.Option(help="Of each wave's maintenance.")] = "wave",
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the waves.")] = False,
    timeout_s: Timeout = 600,
) -> None:
    """Drain all switches, or those named, in safe waves, and run a command on each wave.

    The command finds the wave's switches in $TASUKI_SWITCHES, and its number in $TASUKI_WAVE. If it fails,
    that wave stays drained and no other begins. Exits with 3 if some switches could not be drained safely.

    Examples:
      tasuki maintain --dry-run
      tasuki maintain --run './flash-firmware $TASUKI_SWITCHES' --done flashed.txt
    """
    from tasuki.cli import display
    from tasuki.client.waves import Waves

    if not (run or dry_run):
        raise typer.BadParameter("give --run or --dry-run")
    if any(each.name == name for each in session.client.all_maintenance()):
        raise ConflictError(
            f"There is a maintenance named {name}. If another run is at work on it, give --name."
            f" Otherwise end it with `tasuki undrain {name}` first."
        )
    known = session.client.switches()
    chosen = matching(known, patterns) if patterns else known
    waves = Waves(session.client, name, chosen, at_once or max(1, len(known) // _USUAL_WAVES))
    if done:
        done.touch()
        waves.tick_off(done.read_text().split())
    finished: list[list[str]] = []
    while wave := waves.choose():
        if run and not dry_run and (wave := waves.drain(wave, timeout_s)):
            _run_on(wave, len(finished) + 1, run, waves.maintenance)
            if done:
                with done.open("a") as file:
                    print(*wave, sep="\n", file=file)
            waves.give_back(wave, timeout_s)
        waves.tick_off(wave)
        finished += [wave] if wave else []
    answer = {"waves": finished, "blocked": waves.blocked}
    session.show(answer, lambda _: display.waves(finished, waves.blocked, is_dry_run=dry_run))
    if waves.blocked:
        raise typer.Exit(ExitCode.REFUSED)


def _run_on(wave: list[str], number: int, command: str, maintenance: str) -> None:
    """Run the operator's command. What it prints goes to standard error, as all progress does."""
    print(f"Wave {number} is drained: {' '.join(wave)}", file=sys.stderr)
    environment = os.environ | {"TASUKI_SWITCHES": " ".join(wave), "TASUKI_WAVE": str(number)}
    if status := subprocess.call(command, shell=True, env=environment, stdout=sys.__stderr__):
        raise ConflictError(
            f"The command exited with {status} on wave {number}, whose switches stay drained."
            f" Once they are well, return them with `tasuki undrain {maintenance}`."
        )
