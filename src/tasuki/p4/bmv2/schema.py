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


class FieldTypeJson(Struct, array_like=True):
    name: Name
    bits: Bits | Literal["*"]
    signed: bool | int = False
    saturating: bool | int = False


class HeaderType(Struct):
    name: Name
    fields: list[FieldTypeJson]
    max_length: Size | None = None
    length_exp: Any = None


class HeaderJson(Struct):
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


class StateJson(Struct):
    name: Name
    parser_ops: list[Operand] = []
    transition_key: list[Operand] = []
    transitions: list[Transition] = []


class ParserJson(Struct):
    name: Name
    init_state: Name
    parse_states: list[StateJson]


class ValueSetJson(Struct):
    name: Name
    max_size: Size = MAX_SIZE
    compressed_bitwidth: Bits = 0


class Deparser(Struct):
    name: Name
    order: list[Name]
    primitives: list[Operand] = []


class ArrayJson(Struct):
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


class CalculationJson(Struct):
    """`crc` is only in what Tasuki writes. On simple_switch a controller sets those parameters."""

    algo: Name
    input: list[Operand]
    name: Name = ""
    crc: tuple[str, str, str, bool, bool] | None = None


class ChecksumJson(Struct):
    name: Name
    target: tuple[Name, Name]
    type: Literal["generic", "ipv4"]
    calculation: Name | None = None
    if_cond: Operand | None = None
    verify: bool = True
    update: bool = True


class ParameterJson(Struct):
    name: Name
    bitwidth: Bits


class ActionJson(Struct):
    name: Name
    id: int
    runtime_data: list[ParameterJson] = []
    primitives: list[Operand] = []


class KeyJson(Struct):
    match_type: Literal["exact", "lpm", "ternary", "range", "valid", "optional"]
    target: tuple[str, str] | str  # msgspec 0.23 crashes on a union of a tuple and a constrained str
    name: Name | None = None
    mask: str | None = None
    is_prefix: bool = False
    """Only in what Tasuki writes: an lpm key that is written as ternary, for simple_switch's sake."""


class CallJson(Struct):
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


class EntryJson(Struct):
    match_key: list[Match]
    action_entry: CallJson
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


class TableJson(Struct):
    name: Name
    next_tables: dict[str, Name | None]
    type: Literal["simple", "indirect", "indirect_ws"] = "simple"
    key: Annotated[list[KeyJson], Meta(max_length=MAX_KEYS)] = []
    max_size: Size | None = None
    actions: list[Name] = []
    action_ids: list[int] | None = None
    base_default_next: Name | None = None
    default_entry: CallJson | None = None
    entries: list[EntryJson] = []
    initial_entries: InitialEntries | None = None
    action_profile: Name | None = None
    selector: CalculationJson | None = None
    with_counters: bool = False
    support_timeout: bool = False
    key_changes: str = ""
    direct_meters: Name | None = None
    source_info: SourceInfo | None = None


class ConditionalJson(Struct):
    name: Name
    expression: Operand
    true_next: Name | None = None
    false_next: Name | None = None


class ProfileJson(Struct):
    name: Name
    selector: CalculationJson | None = None


class ActionCall(Struct):
    name: Name
    action_id: int
    next_node: Name | None = None


class PipelineJson(Struct):
    name: Name
    init_table: Name | None = None
    tables: list[TableJson] = []
    conditionals: list[ConditionalJson] = []
    action_profiles: list[ProfileJson] = []
    action_calls: list[ActionCall] = []


class FieldList(Struct):
    id: int
    elements: list[Operand] = []


class LearnListJson(Struct):
    id: int
    name: Name
    elements: list[Operand] = []
    members: list[Name] = []
    """The names of its elements in the source. p4c does not write them: see `annotations.py`."""


class RefusedJson(Struct):
    """Something that is only ever refused."""

    name: Name
    type: Name = ""


class ProgramJson(Struct):
    header_types: list[HeaderType]
    headers: list[HeaderJson]
    parsers: list[ParserJson]
    deparsers: list[Deparser]
    pipelines: list[PipelineJson]
    actions: list[ActionJson] = []
    header_stacks: list[Stack] = []
    register_arrays: list[ArrayJson] = []
    counter_arrays: list[ArrayJson] = []
    meter_arrays: list[ArrayJson] = []
    calculations: list[CalculationJson] = []
    checksums: list[ChecksumJson] = []
    errors: list[tuple[Name, Size]] = []
    field_aliases: list[tuple[Name, tuple[Name, Name]]] = []
    field_lists: list[FieldList] = []
    learn_lists: list[LearnListJson] = []
    parse_vsets: list[ValueSetJson] = []
    header_unions: list[RefusedJson] = []
    extern_instances: list[RefusedJson] = []
