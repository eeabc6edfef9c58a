from array import array
from collections.abc import Callable
from mmap import mmap

LANES: int
MAX_OUTPUT_BYTES: int
WINDOW_BYTES: int
WORKSPACE_BYTES: int

def build_index(table: memoryview, shape: tuple[int, int, int], seed: int, /) -> tuple[int, int, bytes]:
    """Return the kind of index for a table of a bank, its number of parts, and the index."""

def vector_bits() -> int:
    """Return the size of the vectors that machines use: 512 for AVX-512, 256 for AVX2, or else 128."""

def limit_vectors(bits: int, /) -> None:
    """Have this process use no wider vectors, as on an older processor."""

class MachineCode:
    """Starts empty. Machines run their bytecode until it is installed, which may be while they run."""

    @property
    def installed(self) -> bool: ...
    @property
    def interpreted_runs(self) -> int:
        """How often its machines have run their bytecode, for up to `LANES` packets each time."""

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
        regions: tuple[mmap | memoryview, ...],
        escapes: tuple[Callable[[bytes], int], ...],
        seed: int,
        machine_code: MachineCode,
        /,
    ) -> None: ...
    def process(self, port: int, frame: bytes, now_us: int, /) -> tuple[int, bytes, int]:
        """The port, the frame and its carried bytes."""

    def read_queues_from(self, region: int, /) -> None:
        """Has the loop fill that region with each port's queue, before it runs packets."""

    def keep_copies_in(self, region: int, /) -> None:
        """Names the region whose first word is `waiting_copies`. See `codegen/forks.py`."""

    @property
    def waiting_copies(self) -> int: ...
    def next_copy(self, frame: bytes, /) -> tuple[int, bytes, int]: ...
    def set_allowance(self, pps: float, bytes_per_s: float, packet_s: float, /) -> None:
        """See `tasuki.forwarding.packets.CopyAllowance`."""

    def meet(self, revision: int, stamps: bool = True, /) -> int | None:
        """See `tasuki.forwarding.packets.SegmentRunner`."""

    def set_revisions(self, floor: int, through: int, stamp: int, /) -> None: ...
    def replace_region(self, old: memoryview, new: memoryview, /) -> None:
        """Count in another buffer from now on. `old` must not be the region of the copies or the queues."""

    def use_rows(self, table: int, rows: Rows, /) -> None:
        """Look a table up in these from now on, as well as in the bank."""

class Rows:
    """The writes to one table of a bank, whose rows have these ranks."""

    def __init__(
        self,
        bank: mmap,
        table: int,
        shape: tuple[int, int, int],
        ranks: bytes,
        seed: int,
        has_priorities: bool,
        /,
    ) -> None: ...
    def apply(self, revision: int, changes: bytes, /) -> None: ...
    def collect(self, floor: int, most: int, /) -> bytes:
        """Frees rows that no revision from `floor` on can meet, and returns their data."""

class Loop:
    """See `tasuki.forwarding.packets.Loop`. A rule's key is its tag, or its VNI with bit 24 set."""

    def __init__(self, most_carried_bytes: int, clock_lead_us: int, /) -> None: ...
    def set_most_carried(self, most_carried_bytes: int, /) -> None: ...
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
        may_defer: bool = False,
        sheds_excess: bool = False,
        large_bytes: int = ...,
        holder: int = ...,
        /,
    ) -> None: ...
    def begin_turn(self) -> None: ...
    def has_deferred(self) -> bool: ...
    def remove(self, key: int, /) -> list[tuple[int, int, int]]:
        """Takes the counts first, and returns them."""

    def set_ordering(
        self, tag: int, tables: bytes, earlier_passes: int, group: int, copy_bits: int, sees_flows: bool, /
    ) -> None: ...
    def set_lanes(self, key: int, first: int, numbers: memoryview, /) -> None: ...
    def set_lease_ends(self, key: int, ends: memoryview[float], tenant: int, /) -> None: ...
    def set_renewals(self, key: int, renewals: memoryview[float], /) -> None: ...
    def set_ways_out(self, tag: int, exits: bytes, /) -> None: ...
    def set_windows(self, key: int, windows: bytearray, /) -> None: ...
    def held(self, key: int, /) -> list[tuple[int, int]]: ...
    def release_held(self) -> bool: ...
    def give_up_held(self, key: int, is_all: bool, /) -> None: ...
    def keep_counts(self, key: int, row: memoryview, /) -> None: ...
    def marks(self, table: int, /) -> bytes: ...
    def merge_marks(self, table: int, snapshot: bytes, /) -> None: ...
    def forget_marks(self, table: int, /) -> None: ...
    def keep_strays(self, room_bytes: int, /) -> None: ...
    def set_sampled(self, tag: int, is_sampled: bool, /) -> None: ...
    def process(self, link: int, records: bytes | bytearray | memoryview, /) -> None: ...
    def enter(self, datagrams: bytes | bytearray | memoryview, /) -> None: ...
    def enter_frames(self, header: bytes, records: bytes, /) -> None: ...
    def take(self) -> list[tuple[int, bytes, bytes]]: ...
    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes: ...
    def forget_markers(self, link: int, /) -> None: ...
    def take_counts(self) -> list[tuple[int, int, int]]: ...

_Rate = tuple[float, float]
_AwaitedLot = tuple[bytes, bytes, bytes, int, bytes]
_SyncingLot = tuple[bytes, bytes, int, int, bytes]

class Datapath:
    """See `tasuki.emulator.datapath.Datapath`."""

    def __init__(self, loop: Loop, fence_s: float, /) -> None: ...
    def doorbell(self) -> int: ...
    def stop(self) -> None: ...
    def lock(self) -> None: ...
    def unlock(self, wake_on: int, /) -> None: ...
    def take_upcalls(self) -> list[tuple[int, int, bytes]]: ...
    def poll(self) -> None: ...
    def is_behind(self) -> bool: ...
    def add_link(
        self, link: int, bytes_per_s: float, depth_bytes: float, reserve_bytes: float, /
    ) -> None: ...
    def set_session(self, link: int, socket: int, /) -> None: ...
    def set_attention(self, link: int, watched: bool, tapped: bool, /) -> None: ...
    def flush(self) -> bool: ...
    def stop_sending(self, link: int, /) -> None: ...
    def spare_bytes(self, link: int, /) -> float: ...
    def link_state(self, link: int, /) -> tuple[int, float, bool, float]: ...
    def add_sender(
        self,
        generation: int,
        deployment: int,
        first_tag: int,
        tag_count: int,
        reserved_bytes_per_s: list[tuple[int, tuple[float, float]]],
        /,
    ) -> None:
        """See `tasuki.emulator.datapath.outboxes`, for this and the next eight."""

    def remove_sender(self, generation: int, /) -> None: ...
    def put_packets(self, link: int, records: bytes, origins: bytes, /) -> None: ...
    def put_message(
        self, link: int, deployment: int, generation: int, frame: bytes, charged_bytes: int, lane: int, /
    ) -> None: ...
    def waiting_links(self) -> list[int]: ...
    def has_pieces_of(self, tag: int, /) -> bool: ...
    def outbox_sizes(self, link: int, /) -> list[tuple[int, int, int]]: ...
    def shed_pieces(self, link: int, keep_bytes: float, /) -> list[tuple[bytes, bytes]]: ...
    def take_pieces(self, link: int, /) -> list[tuple[bytes, bytes]]: ...
    def backlog(self, link: int, /) -> tuple[int, int]: ...
    def share_rings(self) -> None: ...
    def write(self, link: int, frames: bytes, charged_bytes: float, /) -> None: ...
    def probe(self, link: int, /) -> None: ...
    def add_relay(
        self, generation: int, goes_back: bool, source: tuple[int, int], onward: tuple[int, int], /
    ) -> None:
        """See `tasuki.emulator.datapath.fast_path`, for this and the next three."""

    def remove_relays(self, generation: int, /) -> None: ...
    def offload_holder(
        self,
        number: int,
        way: tuple[int, int],
        is_lone: bool,
        goes_back: bool,
        is_running: bool,
        stamp: tuple[int, int, int],
        copies: list[tuple[bytes, tuple[mmap, memoryview, memoryview, int, int], int, int]],
        subscribers: list[tuple[int, bool, tuple[int, int]]],
        digest_counts: list[memoryview],
        records: bytes,
        origins: bytes,
        bytes_per_s: float,
        pacing: tuple[float, float, float, float, float, int, int],
        log_ring: mmap | None,
        lots: list[tuple[bytes, bytes, int, int, int]],
        lag_ticks: int,
        log_syncs: tuple[memoryview, memoryview[float], int, int] | None,
        syncing_lots: list[tuple[bytes, bytes, int, int, int]],
        /,
    ) -> None: ...
    def reclaim_holder(
        self, number: int, /
    ) -> tuple[int, bool, list[_AwaitedLot], int, float, bytes, list[_SyncingLot]]: ...
    def set_intake(self, socket: int, interval_s: float, phase_s: float, trains: int, /) -> None: ...
    def set_batch_budget(self, budget: tuple[memoryview[float], float, float, float, float], /) -> None: ...
    def empty_intake(self, socket: int, /) -> None: ...
    def stop_intake(self, socket: int, /) -> None: ...
    def set_policer(
        self, vni: int, packets: _Rate, bytes_: _Rate, within: _Rate, beyond: _Rate, /
    ) -> None: ...
    def lane_backlogs(self) -> list[tuple[int, int, int, int]]: ...
    def shed_lane(self, vni: int, group: int, /) -> None: ...
    def remove_policer(self, vni: int, /) -> None: ...
    def take_policed(self) -> list[tuple[int, tuple[int, int], tuple[int, int]]]: ...
    def clear_deliveries(self) -> None: ...
    def add_delivery(self, outlet: int, sockets: tuple[int, ...], vni: int, /) -> None: ...

def collect_cells(values: mmap, marks: memoryview, value_bytes: int, mark: int, new_mark: int, /) -> bytes:
    """Returns records of the cells that have `mark`, and gives them `new_mark`."""

def apply_cells(values: mmap, marks: memoryview, value_bytes: int, records: bytes, replace: bool, /) -> bool:
    """Returns False, and changes nothing, if the records do not fit."""

def append_to_ring(ring: mmap, record: bytes, /) -> bool:
    """Appends the record's length, its checksum and the record, or returns False if there is no room."""

def record_checksum(position: int, record: bytes | memoryview, /) -> int: ...
def read_ring(ring: mmap | bytes, /) -> tuple[int, bytes]:
    """Returns the position of the bytes that have not been taken, and those bytes."""

def take_from_ring(ring: mmap, position: int, /) -> None:
    """Frees the bytes before a position. Only the thread that appends may name one beyond the last byte."""

def give_ring_a_witness(ring: mmap, descriptor: int, /) -> None:
    """From now on, keep the ring's end in the first word of another file too."""

def touch_ring(ring: mmap, length: int, /) -> None:
    """Takes the page faults of the next bytes to be appended, and changes none."""

def fingerprint(frame: bytes, /) -> int: ...
def divide_batch(records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]:
    """See `divide` of `tasuki.forwarding.loop.PacketLoop`, which has twins of the next three too."""

def shed_excess_of_batch(records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]: ...
def sort_batch_by_marks(records: bytes, origins: bytes, /) -> tuple[bytes, bytes]: ...
def readdress_batch(
    records: bytes, origins: bytes, tag: int, group: int, next_tag: int, most_bytes: int, /
) -> tuple[bytes, bytes]: ...
def receive_datagrams(socket: int, most: int, /) -> tuple[bytes, int]: ...
def send_datagrams(sockets: bytes, header: bytes, records: bytes, /) -> int: ...
def weigh_by_cpu_use(is_endpoint: bool = False, /) -> None:
    """Lets the niceness of this process, which is one node, fall as it gets busy. See native/weight.c."""

def count_ticks(most: int, /) -> None:
    """Counts each SIGVTALRM, and raises SIGALRM once more than `most` have come with no progress."""

def note_progress() -> None:
    """Starts the count afresh, as the end of any segment's run does."""

def set_clock_lead(lead_us: int, /) -> None:
    """Says how far the program clock is ahead of the monotonic clock."""

def make_packets(
    sources: object,
    heads: bytes,
    count: int,
    offset: float,
    size_draw: float,
    now_us: int,
    oldest_version: int,
    /,
) -> bytes:
    """See `tasuki.emulator.traffic.packets`, for this and the next."""

def sift_packets(
    records: bytes, sinks: object, patterns: object, delays: object, stopwatch: object, now_us: int, /
) -> bytes: ...
