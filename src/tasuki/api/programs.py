"""Inside a deployment: its segments, its tables and state, and one packet's way through them."""

from typing import Annotated, Literal

from pydantic import BeforeValidator, Field, PlainSerializer

from tasuki.api.base import HEX_PATTERN, Document, Input
from tasuki.errors import InputError
from tasuki.net import frames

_WIDEST_NUMBER_BITS = 128


def _write_value(value: int) -> int | str:
    return value if value.bit_length() <= _WIDEST_NUMBER_BITS else hex(value)


def _read_value(written: object) -> object:
    return int(written, 16) if isinstance(written, str) else written


Value = Annotated[int, BeforeValidator(_read_value), PlainSerializer(_write_value, when_used="json")]
"""A field's or a cell's value. Beyond 128 bits it is written as "0x…", since JSON parsers limit numbers."""


class CarriedValue(Document):
    """A value that crosses a cut, with the tables on either side."""

    name: str
    bits: int
    """The value's bits. Some of them may ride in the packet's own headers, and cost nothing."""
    writers: tuple[str, ...]
    readers: tuple[str, ...]


class Host(Document):
    """A switch with a copy of a segment."""

    switch: str
    loaded: bool
    in_service: bool
    """The switch is in service, and no drain of links has cut it off from the deployment's packets."""


class Segment(Document):
    """The part of a program that runs in one visit to one switch, and what it hands to the next."""

    index: int
    tables: tuple[str, ...]
    registers: tuple[str, ...]
    sram_blocks: int
    tcam_blocks: int
    hosts: tuple[Host, ...]
    carried: tuple[CarriedValue, ...]
    carried_bytes: int
    glue_tables: int = 0
    header_bits: int = 0
    metadata_bits: int = 0
    """Glue tables, header bits and metadata bits are free on an emulated switch, but not on hardware."""


class Saving(Document):
    """A value to stop carrying. Each saving assumes the savings before it, and that no cut moves."""

    value: CarriedValue
    cuts: tuple[int, ...]
    """The segments behind which it crosses."""
    metadata_bytes_after: int
    advice: str


class Explanation(Document):
    """How a version is cut. `metadata_bytes` is the tag and the widest cut."""

    name: str
    version: int
    budget_bytes: int
    tag_bytes: int
    metadata_bytes: int
    segments: tuple[Segment, ...]
    savings: tuple[Saving, ...]
    tables: tuple[str, ...] = ()
    """All tables that the source declares.

    A table can be in several segments, or in none if it has no effect.
    """


class GraphTable(Document):
    """A table of the source. It is in several segments if repeating it is cheaper than carrying its result.

    Glue that the compiler has dissolved is in no segment.
    """

    name: str
    segments: tuple[int, ...]
    sram_blocks: int
    tcam_blocks: int
    is_declared: bool = True
    """False for the statements between two tables, which go by their line, and for groups and sessions."""


class GraphEdge(Document):
    """`reader` depends on `writer`. `bits` is the whole fields of metadata between them."""

    writer: str
    reader: str
    bits: int
    values: tuple[str, ...]


class Graph(Document):
    """The latest version's tables, and what flows between them."""

    name: str
    version: int
    carried_bytes: tuple[int, ...]
    """What each segment hands to the next."""
    tables: tuple[GraphTable, ...]
    edges: tuple[GraphEdge, ...]


class CounterCell(Document):
    index: int
    """For a direct counter, a hash of its entry's match and priority."""
    packets: int
    size_bytes: int = Field(alias="bytes")


class Counters(Document):
    """The cells that have counted, by the array's name in the source, over all copies and versions."""

    arrays: dict[str, tuple[CounterCell, ...]]
    unreachable: tuple[str, ...]
    """Switches that could not be asked. What they counted since they were last read is missing."""
    losses: int = 0
    """How often a switch has failed, and may have taken its latest counts with it."""
    rows: dict[str, dict[int, str]] = Field(default_factory=dict)
    """If asked for: by direct counter and index, the row of each of the 10,000 busiest cells that has one."""


class Register(Document):
    """A register array as its owner has it. Cells that hold 0 are left out."""

    name: str
    width_bits: int
    size: int
    owner: str | None
    cells: dict[int, Value]
    next_index: int | None = None
    """Set if the answer had no room for all the cells. Ask again for this `register`, from that `start`."""


class TraceRequest(Input):
    """A packet that enters at a port: a whole `frame`, or else UDP or a TCP SYN to a `destination`."""

    port: int = Field(ge=0, le=510)
    frame: str | None = Field(
        default=None, pattern=HEX_PATTERN, min_length=28, max_length=2 * frames.LONGEST_BYTES
    )
    """An Ethernet frame, in hex."""
    source: str | None = None
    destination: str | None = None
    """As IPV4:PORT or [IPV6]:PORT."""
    tcp: bool = False

    def frame_bytes(self) -> bytes:
        if (self.frame is None) == (self.destination is None):
            raise InputError("Give either a `frame` or a `destination`.")
        if self.destination is None:
            return bytes.fromhex(self.frame or "")
        return frames.build(self.source, self.destination, tcp=self.tcp)


class Lookup(Document):
    """A table of the source that ran."""

    table: str
    hit: bool
    key: dict[str, Value]
    entry: dict[str, str]
    """What the entry that was hit asks of each key, such as "10.1.0.0/16". It is empty on a miss."""
    priority: int | None
    action: str | None
    arguments: dict[str, Value]


class TraceStep(Document):
    """One thing that the source program does. `source` is its "file:line", where p4c has noted that."""

    kind: Literal["parser", "condition", "table", "statement", "replication"]
    text: str
    source: str = ""
    holds: bool | None = None
    """A condition's outcome."""
    lookup: Lookup | None = None
    switch: str | None = None
    """The switch that takes the step.

    Null if no single switch does: every switch parses, and conditions and moves are evaluated where they are
    needed.
    """


class Hop(Document):
    """One visit to a node. `carried` is the header with which the packet leaves, in hex."""

    node: str
    tag: int | None
    """The tag with which the packet arrives. It has none at its first endpoint."""
    segment: int | None = None
    carried: str = ""
    values: dict[str, Value] = Field(default_factory=dict)
    """What the segment hands on, by name. Bits that no later table needs are 0."""


class Trace(Document):
    """What would become of a packet that entered now. It ends at `out_port`, or as a `drop`."""

    version: int
    generation: int
    hops: tuple[Hop, ...]
    out_port: int | None = None
    frame: str | None = None
    drop: str | None = None
    steps: tuple[TraceStep, ...] = ()
    dropped_by: str | None = None
    """Where `drop` is "program": the statement, its line, and what led to it."""
    changed_fields: dict[str, Value] = Field(default_factory=dict)
    """The fields that differ between the packet that enters and the packet that leaves, except checksums."""
    varying_fields: tuple[str, ...] = ()
    """The `changed_fields` that would differ with the clock at 0 and fresh registers, as in a test."""
    serves: bool = True
    """False for a file, or a version that waits.

    Such a trace has no routes, so no `hops`, and `generation` is 0.
    """


class DropSampleRequest(Input):
    duration_s: float = Field(default=1, gt=0, le=5)
    most_packets: int = Field(default=5, ge=1, le=20)


class DropSample(Document):
    """A packet that `switch` dropped, with the `port`, `frame` and `headers` with which it had entered."""

    port: int
    frame: str
    headers: dict[str, dict[str, Value]] = Field(default_factory=dict)
    reason: str
    switch: str
    packets: int
    """How many of the sampled packets were just like it."""
    dropped_by: str | None = None
    """What dropped the packet, as in a trace.

    Null if it would pass now, because a register, a meter or an entry has changed.
    """


class DropSamples(Document):
    sampled: int
    """How many packets were watched: all that entered, or the first few thousand."""
    drops: tuple[DropSample, ...]
