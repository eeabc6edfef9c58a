"""What a table looks like to whoever writes its entries: all but where it runs and what its actions do."""

from collections.abc import Mapping
from dataclasses import dataclass

from tasuki.p4.program import MatchKind, Parameter, Program, Table


@dataclass(frozen=True, slots=True)
class KeySignature:
    """`mask` is the key's own mask in hexadecimal, since it may be too wide for a stored number."""

    name: str
    kind: MatchKind
    bits: int
    mask: str | None = None

    @property
    def visible_bits(self) -> int:
        """A one for each bit that the table looks at."""
        return (1 << self.bits) - 1 if self.mask is None else int(self.mask, 16)


@dataclass(frozen=True, slots=True)
class TableSignature:
    name: str
    keys: tuple[KeySignature, ...]
    actions: Mapping[str, tuple[Parameter, ...]]
    max_size: int
    has_priorities: bool
    has_selector: bool
    has_const_entries: bool
    has_const_default: bool


def signature_of(table: Table, program: Program) -> TableSignature:
    keys = []
    for key in table.keys:
        mask = None if key.mask is None else f"{key.mask:x}"
        keys.append(KeySignature(key.name, key.kind, program.bits(key.field), mask))
    return TableSignature(
        name=table.name,
        keys=tuple(keys),
        actions={action.name: action.parameters for action in table.actions},
        max_size=table.max_size,
        has_priorities=table.has_priorities,
        has_selector=table.selector is not None,
        has_const_entries=bool(table.const_entries),
        has_const_default=table.const_default,
    )
