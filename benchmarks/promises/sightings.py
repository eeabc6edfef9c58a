"""When each packet was last seen on a link, on its way into a node or out of one.

On a starved machine a packet's flight can take seconds, so when it was sent does not say which failure it
met. Links within a machine are Unix sockets, which cannot be watched from outside. So `tap/` wraps the
standard library's two calls that move their bytes, and looks for the packets' marks.
"""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np

MOST_PACKETS = 1 << 25


@contextlib.contextmanager
def tapping(folder: Path) -> Iterator[dict[str, str]]:
    """The environment to start a cluster in. The times stay in memory, so that no node waits for a disk."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(MOST_PACKETS * 8)
        paths = [str(Path(__file__).with_name("tap")), *filter(None, [os.environ.get("PYTHONPATH")])]
        yield os.environ | {"PROMISES_SIGHTINGS": file.name, "PYTHONPATH": os.pathsep.join(paths)}
        np.trim_zeros(np.fromfile(file.name, "<f8"), "b").tofile(folder / "sighted.bin")
