from collections.abc import Callable
from mmap import mmap

class Machine:
    """Holds on to its buffers. `code` and `bank` have a power of two of words, and `slots` 65,536."""

    def __init__(
        self,
        code: mmap,
        slots: mmap,
        variable_count: int,
        bank: mmap,
        regions: tuple[mmap, ...],
        escapes: tuple[Callable[[bytes], int], ...],
        seed: int,
        /,
    ) -> None: ...
    def process(self, port: int, frame: bytes, now_us: int, /) -> tuple[int, bytes, int]:
        """The port, the frame and its carried bytes."""
