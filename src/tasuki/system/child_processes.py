"""Tells a process that is hung from one that is working, or only waits for a core."""

import contextlib
import os
from pathlib import Path


def progress_of(pid: int | None) -> tuple[bool, float]:
    """Say whether any thread of a process runs or waits for a core, and give its processor time."""
    is_runnable, used_s = False, 0.0
    with contextlib.suppress(OSError):
        used_s = _used_s(_status_in(Path(f"/proc/{pid}/stat")))
        is_runnable = any(_status_in(each)[0] == "R" for each in Path(f"/proc/{pid}/task").glob("*/stat"))
    return is_runnable, used_s


def progress_of_main_thread(pid: int) -> tuple[bool, float]:
    """As `progress_of`, for the first thread alone. Raises OSError if the process has gone."""
    status = _status_in(Path(f"/proc/{pid}/task/{pid}/stat"))
    return status[0] == "R", _used_s(status)


def _used_s(status: list[str]) -> float:
    user_ticks, system_ticks = status[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def _status_in(path: Path) -> list[str]:
    """Return the fields of a `stat` file that follow the command's name."""
    return path.read_text().rpartition(")")[2].split()
