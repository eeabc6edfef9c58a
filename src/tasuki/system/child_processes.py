"""Tells a child process that is hung from one that only waits for a core."""

import contextlib
import os
from pathlib import Path


def progress_of(pid: int | None) -> tuple[bool, float]:
    """Say whether any thread of a process runs or waits for a core, and give its processor time."""
    is_runnable, used_s = False, 0.0
    with contextlib.suppress(OSError):
        user_ticks, system_ticks = _status_in(Path(f"/proc/{pid}/stat"))[11:13]
        used_s = (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
        is_runnable = any(_status_in(each)[0] == "R" for each in Path(f"/proc/{pid}/task").glob("*/stat"))
    return is_runnable, used_s


def _status_in(path: Path) -> list[str]:
    """Return the fields of a `stat` file that follow the command's name."""
    return path.read_text().rpartition(")")[2].split()
