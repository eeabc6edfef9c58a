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


class Action(Struct):
    name: schema.Name
    id: int
    runtime_data: list[schema.Parameter] = []
    primitives: list[Statement] = []


class Entry(schema.Entry):
    source_info: _Quote | None = None


class Table(Struct):
    name: schema.Name
    key: list[schema.Key] = []
    action_ids: list[int] | None = None
    next_tables: dict[str, str | None] = {}
    base_default_next: str | None = None
    default_entry: schema.Call | None = None
    entries: list[Entry] = []


class Conditional(schema.Conditional):
    source_info: _Quote | None = None


class _Pipeline(Struct):
    init_table: str | None = None
    tables: list[Table] = []
    conditionals: list[Conditional] = []


class _Enum(Struct):
    name: schema.Name
    entries: list[tuple[schema.Name, schema.Size]] = []


class _Meta(Struct):
    compiler: str = ""


class Program(Struct):
    header_types: list[schema.HeaderType] = []
    headers: list[schema.Header] = []
    parsers: list[schema.Parser] = []
    actions: list[Action] = []
    pipelines: list[_Pipeline] = []
    register_arrays: list[schema.Array] = []
    counter_arrays: list[schema.Array] = []
    meter_arrays: list[schema.Array] = []
    learn_lists: list[schema.LearnList] = []
    enums: list[_Enum] = []
    errors: list[tuple[schema.Name, schema.Size]] = []
    meta: _Meta = msgspec.field(default_factory=_Meta, name="__meta__")
    declared_types: DeclaredTypes = msgspec.field(default_factory=DeclaredTypes)
