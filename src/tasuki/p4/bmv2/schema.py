"""The shape of p4c's JSON, as far as it bears on behaviour. msgspec checks it and skips the rest."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from tasuki.p4.limits import MAX_FIELD_BITS, MAX_KEYS, MAX_NAME_LENGTH, MAX_SIZE, MAX_STACK_SIZE
from tasuki.p4.program import SHARD_MARK

Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
Bits = Annotated[int, Meta(ge=0, le=MAX_FIELD_BITS)]
Size = Annotated[int, Meta(ge=0, le=MAX_SIZE)]


class Operand(Struct, gc=False):
    """A typed value, an operation or a primitive's call: the format nests all three in one another."""

    type: str = ""
    value: "Operand | list[Any] | str | int | bool | None" = None
    op: str = ""
    left: "Operand | None" = None
    right: "Operand | int | None" = None
    cond: "Operand | None" = None
    parameters: "tuple[Operand | int, ...]" = ()
    bitwidth: Bits = 0


class FieldType(Struct, array_like=True):
    name: Name
    bits: Bits | Literal["*"]
    signed: bool | int = False
    saturating: bool | int = False


class HeaderType(Struct):
    name: Name
    fields: list[FieldType]
    max_length: Size | None = None
    length_exp: Any = None


class Header(Struct):
    name: Name
    id: int
    header_type: Name
    metadata: bool = False


class Stack(Struct):
    name: Name
    header_ids: Annotated[list[int], Meta(min_length=1, max_length=MAX_STACK_SIZE)]


class Transition(Struct):
    value: str | None = None
    type: Literal["hexstr", "default", "parse_vset"] = "hexstr"
    mask: str | None = None
    next_state: Name | None = None


class State(Struct):
    name: Name
    parser_ops: list[Operand] = []
    transition_key: list[Operand] = []
    transitions: list[Transition] = []


class Parser(Struct):
    name: Name
    init_state: Name
    parse_states: list[State]


class ValueSet(Struct):
    name: Name
    max_size: Size = MAX_SIZE
    compressed_bitwidth: Bits = 0


class Deparser(Struct):
    name: Name
    order: list[Name]
    primitives: list[Operand] = []


class Array(Struct):
    name: Name
    size: Size = 0
    bitwidth: Bits = 0
    is_direct: bool = False
    type: Name = "bytes"
    binding: Name | None = None
    result_target: tuple[Name, Name] | None = None
    first_cell: Size | None = None
    """Tasuki's own, for a shard. The direct counter or meter of a table's shard has 0."""
    is_signed: bool | None = None
    """Whether a register is an `int<W>` in the source. p4c does not write it: see `annotations.py`."""
    kept_name: Name | None = None
    """Tasuki's own, for an unnamed direct counter: see `unnamed.py`."""

    @property
    def direct_name(self) -> str:
        """All shards of a table have one direct counter, and BMv2 wants a name for each."""
        return self.name if self.first_cell is None else self.name.rpartition(SHARD_MARK)[0] or self.name


class Calculation(Struct):
    """`crc` is only in what Tasuki writes. On simple_switch a controller sets those parameters."""

    algo: Name
    input: list[Operand]
    name: Name = ""
    crc: tuple[str, str, str, bool, bool] | None = None


class Checksum(Struct):
    name: Name
    target: tuple[Name, Name]
    type: Literal["generic", "ipv4"]
    calculation: Name | None = None
    if_cond: Operand | None = None
    verify: bool = True
    update: bool = True


class Parameter(Struct):
    name: Name
    bitwidth: Bits


class Action(Struct):
    name: Name
    id: int
    runtime_data: list[Parameter] = []
    primitives: list[Operand] = []


class Key(Struct):
    match_type: Literal["exact", "lpm", "ternary", "range", "valid", "optional"]
    target: tuple[str, str] | str  # msgspec 0.23 crashes on a union of a tuple and a constrained str
    name: Name | None = None
    mask: str | None = None
    is_prefix: bool = False
    """Only in what Tasuki writes: an lpm key that is written as ternary, for simple_switch's sake."""


class Call(Struct):
    action_id: int
    action_data: list[str] = []
    action_const: bool = False


class Match(Struct):
    match_type: str
    key: str | bool | None = None
    mask: str | None = None
    prefix_length: Bits = 0
    start: str | None = None
    end: str | None = None


class Entry(Struct):
    match_key: list[Match]
    action_entry: Call
    priority: int = 0


class InitialEntries(Struct):
    """Says that a table's `entries` are not const, except at the `const` positions.

    p4c does not write this key: see `annotations.py`. `priorities` are P4Runtime's, where they are known.
    """

    size: Size
    priorities: list[Size] = []
    const: list[Size] = []


class SourceInfo(Struct):
    filename: str = ""
    line: int = 0


class Table(Struct):
    name: Name
    next_tables: dict[str, Name | None]
    type: Literal["simple", "indirect", "indirect_ws"] = "simple"
    key: Annotated[list[Key], Meta(max_length=MAX_KEYS)] = []
    max_size: Size | None = None
    actions: list[Name] = []
    action_ids: list[int] | None = None
    base_default_next: Name | None = None
    default_entry: Call | None = None
    entries: list[Entry] = []
    initial_entries: InitialEntries | None = None
    action_profile: Name | None = None
    selector: Calculation | None = None
    with_counters: bool = False
    support_timeout: bool = False
    key_changes: str = ""
    direct_meters: Name | None = None
    source_info: SourceInfo | None = None


class Conditional(Struct):
    name: Name
    expression: Operand
    true_next: Name | None = None
    false_next: Name | None = None


class Profile(Struct):
    name: Name
    selector: Calculation | None = None


class ActionCall(Struct):
    name: Name
    action_id: int
    next_node: Name | None = None


class Pipeline(Struct):
    name: Name
    init_table: Name | None = None
    tables: list[Table] = []
    conditionals: list[Conditional] = []
    action_profiles: list[Profile] = []
    action_calls: list[ActionCall] = []


class FieldList(Struct):
    id: int
    elements: list[Operand] = []


class LearnList(Struct):
    id: int
    name: Name
    elements: list[Operand] = []
    members: list[Name] = []
    """The names of its elements in the source. p4c does not write them: see `annotations.py`."""


class Declared(Struct):
    """Something that is only ever refused."""

    name: Name
    type: Name = ""


class Program(Struct):
    header_types: list[HeaderType]
    headers: list[Header]
    parsers: list[Parser]
    deparsers: list[Deparser]
    pipelines: list[Pipeline]
    actions: list[Action] = []
    header_stacks: list[Stack] = []
    register_arrays: list[Array] = []
    counter_arrays: list[Array] = []
    meter_arrays: list[Array] = []
    calculations: list[Calculation] = []
    checksums: list[Checksum] = []
    errors: list[tuple[Name, Size]] = []
    field_aliases: list[tuple[Name, tuple[Name, Name]]] = []
    field_lists: list[FieldList] = []
    learn_lists: list[LearnList] = []
    parse_vsets: list[ValueSet] = []
    header_unions: list[Declared] = []
    extern_instances: list[Declared] = []
