"""Gives everything that a segment names a prefix, so that no two segments of a switch share anything.

`standard_metadata` is renamed too. The result is therefore no program to run until it has been embedded.
Every expression passes here once, so this is also where its arithmetic is guarded.
"""

from collections.abc import Mapping
from dataclasses import dataclass, fields, is_dataclass, replace
from typing import Any, TypeVar, cast

from msgspec import structs

from tasuki import p4
from tasuki.p4.expressions import rewrite
from tasuki.stock.arithmetic import guarded
from tasuki.stock.base import hidden
from tasuki.stock.tables import is_fixed

_Part = TypeVar("_Part")

_NAMING_ATTRIBUTES: Mapping[type, tuple[str, ...]] = {
    **dict.fromkeys((p4.SetValid, p4.SetInvalid, p4.Extract), ("header",)),
    **dict.fromkeys((p4.CopyHeader, p4.CopyStack), ("target", "source")),
    **dict.fromkeys((p4.ShiftStack, p4.ExtractNext, p4.LastField, p4.NextIndex), ("stack",)),
    p4.Meter: ("array",),
    **dict.fromkeys((p4.DirectMeter, p4.Header, p4.Array), ("name",)),
    p4.ParserState: ("name", "default"),
    p4.Case: ("next",),
}
"""The attributes that name a header, a stack, a meter or a parser state. Other arrays go into memory."""


@dataclass(frozen=True, slots=True)
class Names:
    """What the parts of one segment are called in the linked program."""

    slot: int
    segment: p4.Program

    def of(self, name: str) -> str:
        return f"s{self.slot}.{name}"

    def of_glue(self, name: str) -> str:
        """Name a state or a node that the linker adds for this segment."""
        return hidden(f"s{self.slot}${name}")

    def of_node(self, node: p4.Node) -> str:
        is_hidden = isinstance(node, p4.Table) and is_fixed(node)
        return hidden(self.of(node.name)) if is_hidden else self.of(node.name)

    def of_action(self, table: str, action: str) -> str:
        return action_name(self.of(table), action)

    def bits(self, renamed: p4.Field) -> int:
        return self.segment.bits(p4.Field(renamed.header.removeprefix(self.of("")), renamed.name))

    def renamed(self, part: _Part) -> _Part:
        """Rename what any code, declaration or tuple of them mentions. Nodes and actions keep their names."""
        return cast(_Part, self._renamed(part))

    def _renamed(self, part: object) -> object:
        if isinstance(part, p4.Field):
            return p4.Field(self.of(part.header), part.name)
        if isinstance(part, p4.Op):
            return rewrite(guarded(part, self.segment).expression, self._renamed_leaf)
        if type(part) is tuple:
            return tuple(map(self._renamed, part))
        if not is_dataclass(part):
            return part
        values = {each.name: self._renamed(getattr(part, each.name)) for each in fields(part)}
        for name in _NAMING_ATTRIBUTES.get(type(part), ()):
            values[name] = None if values[name] is None else self.of(str(values[name]))
        return replace(cast(Any, part), **values)

    def _renamed_leaf(self, part: p4.Expression) -> p4.Expression:
        return part if isinstance(part, p4.Op) else self.renamed(part)

    def call(self, table: str, call: p4.Call) -> p4.Call:
        return p4.Call(self.of_action(table, call.action), call.arguments)

    def row(self, table: str, row: p4.Entry) -> p4.Entry:
        return structs.replace(row, calls=tuple(self.call(table, call) for call in row.calls))


def action_name(table: str, action: str) -> str:
    """A segment's actions are unique only in their table, and a P4Info's must be so in the program."""
    return f"{table}/{action}"
