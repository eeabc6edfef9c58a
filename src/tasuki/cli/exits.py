"""The commands' exit codes. Scripts rely on these numbers."""

from enum import IntEnum


class ExitCode(IntEnum):
    SUCCESS = 0
    ERROR = 1
    USAGE = 2
    REFUSED = 3
    """A refusal is an answer, not an error: print its reasons, then `raise typer.Exit(ExitCode.REFUSED)`."""
    DIFFERS = 4
    """Only from `plan --exit-code`: the cluster does not have what a file says."""
