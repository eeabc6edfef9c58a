"""Finds the members of plain enums in a row, which holds them as numbers."""

from collections.abc import Collection, Iterator, Mapping

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.items import Kind, Space
from tasuki.entries.schema import Schema
from tasuki.p4.bmv2.enums import Holder

MemberNumbers = Mapping[Holder, Collection[int]]
"""Some numbers for each register, key or parameter that holds an enum."""


def members_in_row(
    wanted: MemberNumbers, schema: Schema, space: Space, key: bytes, body: bytes | None = None
) -> Iterator[tuple[Holder, int]]:
    """Yield each `wanted` number that a row's key matches, or that its body has as an argument."""
    if p4.is_added(space.name):
        return
    if space.kind is Kind.ROW:
        table = schema.tables[space.name]
        for declared, part in zip(table.keys, items.unpack_row_key(key, table)[0], strict=True):
            holder = "key", table.name, declared.name
            numbers = () if part == p4.Masked(0, 0) else wanted.get(holder, ())
            yield from ((holder, number) for number in numbers if part.matches(number))
    for call in items.unpack_calls(items.decode_body(body).calls) if body else ():
        for parameter, number in zip(schema.actions_of(space)[call.action], call.arguments, strict=True):
            if number in wanted.get(holder := ("parameter", call.action, parameter.name), ()):
                yield holder, number
