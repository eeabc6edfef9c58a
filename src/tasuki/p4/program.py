"""A v1model program. Things are held inline or by name, never by id, so `dataclasses.replace` edits it.

A packet goes through these steps:

1. Every field is 0 and every header invalid. ingress_port, packet_length and the timestamp are set.
2. The parser runs. An error only stops it and sets parser_error. Checksums are then verified.
3. Ingress runs. The packet is dropped if egress_spec is `DROP_PORT`, if priority is not 0 (a port has one
   queue), or if mcast_grp is not 0, which it never is once `tasuki.p4.replication` has rewritten the program.
4. egress_port takes egress_spec's value. egress_spec and instance_type become 0, and packet_length
   the length on arrival as changed by `SetValid` and `SetInvalid`. Queue times and depths are set.
5. Egress runs. The packet is dropped if egress_spec is `DROP_PORT`. It can no longer change port.
6. Checksums are updated. The valid headers of `deparser` and the payload leave, truncated if asked.
7. A packet that leaves with an `OUTGOING_ENVELOPE` goes to `PASS_PORT`, and comes in again by that port.

At a table that `fans_out`, the packet becomes one copy for each call of the row that it hit. Each copy runs
its call and all the remaining steps before the next copy begins.
"""

import typing
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import astuple

from tasuki.p4.entries import Call, Entry, Masked
from tasuki.p4.expressions import VALID, Expression, Field, LastField, Lookahead
from tasuki.p4.statements import Assign, Calculation, FieldFootprint, Statement, footprint_of
from tasuki.values.records import Record

DROP_PORT = 511
PASS_PORT = DROP_PORT
"""The way from one pass to the next. No deployment can have this port, and no program can choose it."""

ADDED_PREFIX = "tasuki."
"""Begins the name of every header, state and node that the loader adds."""
OPENING_STATE = "tasuki_start"
"""The parser state that the plain split puts ahead of the source's."""
NOTED_LENGTHS = "tasuki_lengths"
"""The metadata in which a segment's parser notes the lengths of varbits."""
SHARD_MARK = "#"
"""Stands between the name of a table or an array and the number of one of its shards."""
MULTICAST_GROUPS = f"{ADDED_PREFIX}multicast_groups"
INGRESS_SESSIONS = f"{ADDED_PREFIX}ingress_clone_sessions"
EGRESS_SESSIONS = f"{ADDED_PREFIX}egress_clone_sessions"
FAN_OUT_TABLES = (INGRESS_SESSIONS, MULTICAST_GROUPS, EGRESS_SESSIONS)
DIGEST_PREFIX = f"{ADDED_PREFIX}digest."
"""Begins the name of the table that sends a digest."""
ROW_ID_PREFIX = f"{ADDED_PREFIX}meter_row."
"""Begins the name of a direct meter that gives the id of the row that was hit, and not a colour."""
HITS_PREFIX = f"{ADDED_PREFIX}hits."
"""Begins the name of a direct counter that is there only to show which rows are idle."""
# The prefixes of the headers in which a packet takes values to its next pass, and finds them there.
OUTGOING_ENVELOPE = f"{ADDED_PREFIX}again."
INCOMING_ENVELOPE = f"{ADDED_PREFIX}resumed."

STANDARD_METADATA = "standard_metadata"
INGRESS_PORT = Field(STANDARD_METADATA, "ingress_port")
EGRESS_SPEC = Field(STANDARD_METADATA, "egress_spec")
EGRESS_PORT = Field(STANDARD_METADATA, "egress_port")
PACKET_LENGTH = Field(STANDARD_METADATA, "packet_length")
INSTANCE_TYPE = Field(STANDARD_METADATA, "instance_type")

# What else the switch reads or sets, if the program has it: see `Program.intrinsic`.
MCAST_GRP = "intrinsic_metadata.mcast_grp"
EGRESS_RID = "intrinsic_metadata.egress_rid"
PRIORITY = "intrinsic_metadata.priority"
ARRIVAL_TIME = "intrinsic_metadata.ingress_global_timestamp"
EGRESS_TIME = "intrinsic_metadata.egress_global_timestamp"
PARSER_ERROR = "standard_metadata.parser_error"
CHECKSUM_ERROR = "standard_metadata.checksum_error"
COUNTED_BYTES = f"{ADDED_PREFIX}counted_bytes"
"""What counters add for a packet, in place of the length of its frame. Only Tasuki's switches know it."""
_QUEUE = tuple(
    f"queueing_metadata.{name}"
    for name in ("enq_timestamp", "enq_qdepth", "deq_timedelta", "deq_qdepth", "qid")
)
INTRINSICS = (
    MCAST_GRP, PRIORITY, ARRIVAL_TIME, EGRESS_TIME, PARSER_ERROR, CHECKSUM_ERROR, COUNTED_BYTES, *_QUEUE
)  # fmt: skip

# simple_switch numbers the errors that a program leaves out in this order, after the program's own.
CORE_ERRORS = (
    "NoError", "PacketTooShort", "NoMatch", "StackOutOfBounds", "HeaderTooShort", "ParserTimeout",
    "ParserInvalidArgument",
)  # fmt: skip


def is_added(name: str) -> bool:
    """Say whether a header, state or node is the loader's, and not in the source."""
    return name.startswith(ADDED_PREFIX)


MatchKind = typing.Literal["exact", "lpm", "ternary", "range"]
PRIORITY_KINDS = ("ternary", "range")
"""A key of one of these kinds gives its table's rows priorities."""
ArrayKind = typing.Literal["register", "counter", "meter"]


class OutputQueue(typing.NamedTuple):
    """The queue that a packet finds at its output port: a number of packets, and their time to leave."""

    depth: int = 0
    delay_us: int = 0


class FieldType(Record, frozen=True):
    """For a varbit, `bits` is the most that it can hold. A header has at most one."""

    bits: int
    signed: bool = False
    saturating: bool = False
    varbit: bool = False


_ONE_BIT = FieldType(1)


@dataclass(frozen=True, slots=True)
class Header:
    """`fields` is the layout, in wire order and without the validity bit.

    Only metadata need not be whole bytes.
    """

    name: str
    fields: Mapping[str, FieldType]
    metadata: bool = False

    @property
    def fixed_bits(self) -> int:
        return sum(kind.bits for kind in self.fields.values() if not kind.varbit)

    @property
    def has_varbit(self) -> bool:
        return any(kind.varbit for kind in self.fields.values())

    def type_of(self, name: str) -> FieldType:
        return _ONE_BIT if name == VALID else self.fields[name]

    def all_fields(self) -> list[Field]:
        """In wire order, and then the validity bit."""
        return [Field(self.name, name) for name in (*self.fields, VALID)]


@dataclass(frozen=True, slots=True)
class Array:
    """Registers, counters or meters. `bits` is a register's width, and 0 for the other two.

    Only a shard has a `first_cell`, which is the index that its cell 0 has in the whole array.
    """

    name: str
    kind: ArrayKind
    size: int
    bits: int = 0
    first_cell: int | None = None

    @property
    def whole_name(self) -> str:
        return self.name if self.first_cell is None else self.name.rpartition(SHARD_MARK)[0]

    @property
    def cells(self) -> range:
        """Its cells' indexes in the whole array."""
        return range(self.first_cell or 0, (self.first_cell or 0) + self.size)


@dataclass(frozen=True, slots=True)
class Extract:
    """`varbit_bits` is given exactly where the header has a varbit."""

    header: str
    varbit_bits: Expression | None = None


@dataclass(frozen=True, slots=True)
class ExtractNext:
    stack: str
    varbit_bits: Expression | None = None


@dataclass(frozen=True, slots=True)
class Advance:
    """Skips bits, which are then gone from the packet."""

    bits: Expression


@dataclass(frozen=True, slots=True)
class Verify:
    condition: Expression
    error: Expression


ParserStep = Extract | ExtractNext | Advance | Verify | Statement
SelectKey = Field | LastField | Lookahead


@dataclass(frozen=True, slots=True)
class Case:
    """One match for each of the state's keys."""

    match: tuple[Masked, ...]
    next: str | None


@dataclass(frozen=True, slots=True)
class ParserState:
    """Runs its steps, then takes the first case that matches, or else `default`. None accepts.

    The loader writes out a value set as one case for each of its members.
    """

    name: str
    steps: tuple[ParserStep, ...] = ()
    keys: tuple[SelectKey, ...] = ()
    cases: tuple[Case, ...] = ()
    default: str | None = None

    @property
    def counted_steps(self) -> int:
        """The steps that a visit adds towards ParserTimeout. Steps that the splitter added do not count."""
        notes = sum(isinstance(step, Assign) and step.target.header == NOTED_LENGTHS for step in self.steps)
        return 1 + len(self.steps) - notes


@dataclass(frozen=True, slots=True)
class Parser:
    start: str
    states: Mapping[str, ParserState]

    @property
    def opening_states(self) -> list[ParserState]:
        """The states that the splitter has put ahead of the source's. No state leads back to them."""
        opening: list[ParserState] = []
        name = self.start
        for own in (OPENING_STATE, NOTED_LENGTHS):
            if name == own:
                opening.append(self.states[own])
                name = opening[-1].default or ""
        names = {state.name for state in opening}
        for state in self.states.values() if opening else ():
            targets = {state.default, *(case.next for case in state.cases)}
            if targets & names - ({NOTED_LENGTHS} if state.name == OPENING_STATE else set()):
                return []
        return opening

    @property
    def free_steps(self) -> int:
        """What does not count towards ParserTimeout, so that a split times out when its source does."""
        return sum(state.counted_steps for state in self.opening_states)


class Parameter(Record, frozen=True):
    """An entry's argument is unsigned, as on simple_switch.

    An argument that the program gives may be negative.
    """

    name: str
    bits: int


class Action(Record, frozen=True, dict=True):
    """An action, whose name is unique only within its table."""

    name: str
    parameters: tuple[Parameter, ...] = ()
    body: tuple[Statement, ...] = ()

    @cached_property
    def footprint(self) -> FieldFootprint:
        return footprint_of(self.body)


class Key(Record, frozen=True):
    """Entries match `field & mask`, and call it `name`. A field of an invalid header is matched as 0."""

    name: str
    field: Field
    kind: MatchKind
    mask: int | None = None


class ByHit(Record, frozen=True):
    hit: str | None
    miss: str | None


class ByAction(Record, frozen=True):
    """(action, next node) for every action. `no_action` follows a miss that finds no default action."""

    targets: tuple[tuple[str, str | None], ...]
    no_action: str | None = None


@dataclass(frozen=True, slots=True)
class DirectMeter:
    """On a hit, and before the action, sets `target` to green (0), or else to the entry's `state_id`."""

    name: str
    target: Field

    @property
    def gives_row_id(self) -> bool:
        return self.name.startswith(ROW_ID_PREFIX)


class Table(Record, frozen=True):
    """`next` names the following node, where None is the pipeline's end, or says how to choose it.

    A table whose entries may have idle time-outs always has a direct counter, which shows their hits.
    """

    name: str
    keys: tuple[Key, ...]
    actions: tuple[Action, ...]
    default: Call | None
    next: str | ByHit | ByAction | None
    max_size: int = 1024
    const_default: bool = False
    const_entries: tuple[Entry, ...] = ()  # in order of precedence
    selector: Calculation | None = None
    direct_counter: str | None = None
    direct_meter: DirectMeter | None = None
    has_idle_timeouts: bool = False
    initial_entries: tuple[Entry, ...] = ()  # rows to start from, which `load_entries` adds to a file's
    const_rows: frozenset[int] = frozenset()  # the `row_id` of each initial entry that cannot be changed
    key_changes: str = ""  # how edits have changed its keys, for `rekeying.py`
    source: str = ""  # the file and line, where p4c has noted them

    def __eq__(self, other: object) -> bool:
        """`source` does not count."""
        return isinstance(other, Table) and astuple(self)[:-1] == astuple(other)[:-1]

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self.name)

    @property
    def successors(self) -> tuple[str | None, ...]:
        match self.next:
            case str() | None as only:
                return (only,)
            case ByHit(hit, miss):
                return tuple(dict.fromkeys((hit, miss)))
            case ByAction(targets, no_action):
                fallback = [] if self.default else [no_action]
                return tuple(dict.fromkeys([target for _, target in targets] + fallback))

    @property
    def has_priorities(self) -> bool:
        return any(key.kind in PRIORITY_KINDS for key in self.keys)

    @property
    def fans_out(self) -> bool:
        """Whether every call of a row runs, and not only the one that the selector picks."""
        return self.selector is not None and self.name in FAN_OUT_TABLES

    def action(self, name: str) -> Action:
        return {action.name: action for action in self.actions}[name]

    def signed_parameters(self) -> set[tuple[str, int]]:
        """Return (action, position) of each parameter to which the program gives a negative argument."""
        calls = [call for entry in self.const_entries for call in entry.calls]
        signed: set[tuple[str, int]] = set()
        for call in [*calls, self.default] if self.default else calls:
            signed.update((call.action, i) for i, argument in enumerate(call.arguments) if argument < 0)
        return signed

    def as_shown(self, call: Call) -> Call:
        """Return a call as a controller reads it, with any negative argument in two's complement."""
        if min(call.arguments, default=0) >= 0:
            return call
        given = zip(self.action(call.action).parameters, call.arguments, strict=True)
        return Call(call.action, tuple(argument % (1 << parameter.bits) for parameter, argument in given))

    def next_after(self, action: str | None, *, hit: bool) -> str | None:
        match self.next:
            case str() | None as only:
                return only
            case ByHit():
                return self.next.hit if hit else self.next.miss
            case ByAction(targets, no_action):
                return no_action if action is None else dict(targets)[action]


class Conditional(Record, frozen=True):
    name: str
    condition: Expression
    true_next: str | None
    false_next: str | None

    @property
    def successors(self) -> tuple[str | None, ...]:
        return tuple(dict.fromkeys((self.true_next, self.false_next)))


Node = Table | Conditional


@dataclass(frozen=True, slots=True)
class ControlFlow:
    """An acyclic graph. Once loaded, every node is reachable and comes before its successors."""

    start: str | None = None
    nodes: Mapping[str, Node] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Checksum:
    """Where `condition` holds: verified after parsing if the target is valid, updated before deparsing."""

    target: Field
    calculation: Calculation
    condition: Expression
    verify: bool
    update: bool


@dataclass(frozen=True, slots=True)
class Program:
    """Node names are unique across both pipelines.

    `stacks` gives each stack's elements, which are ordinary headers. `errors` gives parser_error's codes.
    `aliases` gives the fields that the switch knows by another name: see `intrinsic`.
    """

    headers: Mapping[str, Header]
    parser: Parser
    ingress: ControlFlow
    egress: ControlFlow
    deparser: tuple[str, ...]
    stacks: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    arrays: Mapping[str, Array] = field(default_factory=dict)
    checksums: tuple[Checksum, ...] = ()
    errors: Mapping[str, int] = field(default_factory=dict)
    aliases: Mapping[str, Field] = field(default_factory=dict)

    def type_of(self, of: Field) -> FieldType:
        header, name = of
        fields = self.headers[header].fields
        return _ONE_BIT if name == VALID else fields[name]

    def bits(self, of: Field) -> int:
        return self.type_of(of).bits

    def nodes(self) -> Iterator[Node]:
        """Ingress's, and then egress's."""
        yield from self.ingress.nodes.values()
        yield from self.egress.nodes.values()

    def tables(self) -> dict[str, Table]:
        return {node.name: node for node in self.nodes() if isinstance(node, Table)}

    def error_code(self, name: str) -> int:
        """parser_error's value for one of `CORE_ERRORS`."""
        if name in self.errors:
            return self.errors[name]
        missing = [core for core in CORE_ERRORS if core not in self.errors]
        return max(self.errors.values(), default=-1) + 1 + missing.index(name)

    def queue_fields(self) -> list[Field]:
        """The queue fields that the switch sets, the time of enqueuing first.

        It sets none of them if any except qid is missing.
        """
        fields = [self.intrinsic(name) for name in _QUEUE]
        return [field for field in fields if field] if all(fields[:-1]) else []

    def queue_readings(self) -> dict[Field, int]:
        """The queue fields that show an `OutputQueue`, each with the position there of what it shows."""
        if not (fields := self.queue_fields()):
            return {}
        _, enq_qdepth, deq_timedelta, deq_qdepth, *_ = fields
        return {enq_qdepth: 0, deq_timedelta: 1, deq_qdepth: 0}

    def intrinsic(self, name: str) -> Field | None:
        """The field that the switch calls by this name, one of `INTRINSICS`, if the program has it."""
        if name in self.aliases:
            return self.aliases[name]
        header, _, short = name.partition(".")
        return (
            Field(header, short) if header in self.headers and short in self.headers[header].fields else None
        )
