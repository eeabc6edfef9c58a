from array import array
from collections.abc import Callable
from mmap import mmap

LANES: int
MAX_OUTPUT_BYTES: int
TABLE_BYTES: int
WORKSPACE_BYTES: int

class MachineCode:
    """Starts empty. Machines run their bytecode until it is installed, which may be while they run."""

    @property
    def installed(self) -> bool: ...
    def install(self, text: bytes, /) -> None:
        """`text` is trusted to be the translation of those machines' bytecode. Only the first counts."""

class Machine:
    """The workspace starts with the slots, and `bank` has a power of two of words."""

    def __init__(
        self,
        code: array[int],
        zones: array[int],
        workspace: mmap,
        variable_count: int,
        bank: mmap,
        shapes: tuple[tuple[int, int, int], ...],
        regions: tuple[mmap, ...],
        escapes: tuple[Callable[[bytes], int], ...],
        seed: int,
        machine_code: MachineCode,
        /,
    ) -> None: ...
    def process(self, port: int, frame: bytes, now_us: int, /) -> tuple[int, bytes, int]:
        """The port, the frame and its carried bytes."""

class Loop:
    """See `tasuki.forwarding.packets.Loop`. A rule's key is its tag, or its VNI with bit 24 set."""

    def __init__(self, most_carried_bytes: int, /) -> None: ...
    def add(
        self,
        key: int,
        tag: int,
        sources_or_bounds: bytes,
        exits: bytes,
        machine: Machine | None,
        in_port: int,
        too_big_outlet: int,
        most_bytes: int,
        /,
    ) -> None: ...
    def remove(self, key: int, /) -> list[tuple[int, int, int]]:
        """Takes the counts first, and returns them."""

    def process(self, link: int, records: bytes | bytearray | memoryview, /) -> None: ...
    def enter(self, datagrams: bytes | bytearray | memoryview, /) -> None: ...
    def take(self) -> list[tuple[int, bytes, bytes]]: ...
    def take_counts(self) -> list[tuple[int, int, int]]: ...

def receive_datagrams(socket: int, most: int, /) -> tuple[bytes, int]: ...
def send_datagrams(socket: int, header: bytes, records: bytes, /) -> int: ...
def record_starts(records: bytes | bytearray, /) -> bytes: ...
def count_ticks(most: int, /) -> None:
    """Counts each SIGVTALRM, and raises SIGALRM once more than `most` have come with no progress."""

def note_progress() -> None:
    """Starts the count afresh, as the end of any segment's run does."""
