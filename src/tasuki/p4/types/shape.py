"""The part of p4c's JSON that bears on types, with its quotes of the source."""

import msgspec
from msgspec import Struct

from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.types.description import (
    Enum,
)


class DeclaredTypes(Struct):
    """What `source.py` adds to the JSON."""

    enums: dict[schema.Name, Enum] = {}
    holders: dict[str, schema.Name] = {}


class _Quote(Struct, gc=False):
    source_fragment: str = ""
    line: int = 0
    column: int = 0


class Statement(Operand, gc=False):
    source_info: _Quote | None = None


class ActionShape(Struct):
    name: schema.Name
    id: int
    runtime_data: list[schema.ParameterJson] = []
    primitives: list[Statement] = []


class EntryShape(schema.EntryJson):
    source_info: _Quote | None = None


class TableShape(Struct):
    name: schema.Name
    key: list[schema.KeyJson] = []
    action_ids: list[int] | None = None
    next_tables: dict[str, str | None] = {}
    base_default_next: str | None = None
    default_entry: schema.CallJson | None = None
    entries: list[EntryShape] = []


class ConditionalShape(schema.ConditionalJson):
    source_info: _Quote | None = None


class _PipelineShape(Struct):
    init_table: str | None = None
    tables: list[TableShape] = []
    conditionals: list[ConditionalShape] = []


class _Enum(Struct):
    name: schema.Name
    entries: list[tuple[schema.Name, schema.Size]] = []


class _Meta(Struct):
    compiler: str = ""


class ProgramShape(Struct):
    header_types: list[schema.HeaderType] = []
    headers: list[schema.HeaderJson] = []
    parsers: list[schema.ParserJson] = []
    actions: list[ActionShape] = []
    pipelines: list[_PipelineShape] = []
    register_arrays: list[schema.ArrayJson] = []
    counter_arrays: list[schema.ArrayJson] = []
    meter_arrays: list[schema.ArrayJson] = []
    learn_lists: list[schema.LearnListJson] = []
    enums: list[_Enum] = []
    errors: list[tuple[schema.Name, schema.Size]] = []
    meta: _Meta = msgspec.field(default_factory=_Meta, name="__meta__")
    declared_types: DeclaredTypes = msgspec.field(default_factory=DeclaredTypes)
