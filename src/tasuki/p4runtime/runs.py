"""Reads a batch of usual table entries in native code. `tables.read_row` is its twin."""

from collections.abc import Iterator

from finsy.proto import p4i

from tasuki.entries.runs import MATCH_KINDS, ActionForm, FieldForm, TableForm, has_usual_rows
from tasuki.p4runtime.pipeline import PipelineInfo, TableInfo


def table_forms(pipeline: PipelineInfo) -> dict[str, TableForm]:
    """Describe, by name, each table to which an update does nothing but change a row."""
    tables = () if pipeline.strings else pipeline.tables.values()
    usual = (
        t for t in tables if not (t.profile_id or t.counter or t.is_const) and has_usual_rows(t.signature)
    )
    return {table.name: _form_of(table) for table in usual if _has_the_programs_keys(table)}


def _has_the_programs_keys(table: TableInfo) -> bool:
    return [field.bits for field in table.fields] == [key.bits for key in table.signature.keys]


def _form_of(table: TableInfo) -> TableForm:
    keys = [FieldForm(b"", field.id, field.bits, MATCH_KINDS.index(field.kind)) for field in table.fields]
    has_timeouts = bool(table.hits) and table.signature.has_idle_timeouts
    return TableForm(b"", table.id, table.signature.has_priorities, has_timeouts, keys, list(_actions(table)))


def _actions(table: TableInfo) -> Iterator[ActionForm]:
    for action in table.actions.values():
        parameters = [FieldForm(b"", number, each.bits) for number, each in action.parameters.items()]
        own = table.signature.actions.get(action.name)
        is_the_programs = own is not None and [each.bits for each in own] == [
            each.bits for each in parameters
        ]
        if is_the_programs and action.scope != p4i.ActionRef.DEFAULT_ONLY:
            yield ActionForm(b"", action.name.encode(), action.id, parameters)
