"""How full the machine's memory is."""

import os

_FIRST_ROWS_BYTES = 256


def share_in_use() -> float:
    """Return the share of all memory that the kernel could not give to a new process."""
    file = os.open("/proc/meminfo", os.O_RDONLY)
    try:
        words = os.read(file, _FIRST_ROWS_BYTES).split()
    finally:
        os.close(file)
    total_kb, available_kb = (int(words[words.index(row) + 1]) for row in (b"MemTotal:", b"MemAvailable:"))
    return 1 - available_kb / total_kb
