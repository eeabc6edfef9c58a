"""Keeps an egress clone's values on the switch that made it, when they would make the envelope too long.

The values wait in a ring of register cells, and the envelope has only a *ticket*: the cell's index, and a CRC
of what was put there. A register has one owner, so the clone's next pass comes back to the same cells, also
through a drain or an edit. The price is that the segment needs an owner, and that all of egress must be on
the owner's switch.

A cell can be lost before it is fetched, if the ring is overrun or its owner crashes. The CRC then differs,
and the clone leaves by `PASS_PORT` with an empty frame, so that it does not run on another packet's values.
The switch counts that as `clone_lost`.
"""

from collections.abc import Container, Mapping, Sequence

from tasuki.p4.expressions import Const, Expression, Field, op
from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.p4.program import ADDED_PREFIX, Array, FieldType, Header
from tasuki.p4.statements import Assign, Calculation, Hash, ReadRegister, Statement, WriteRegister

WHOLE_ENVELOPES = f"{ADDED_PREFIX}whole_envelopes"
"""A program that is loaded without this feature has a stash, if that makes an envelope shorter."""

_STASH = f"{ADDED_PREFIX}stash"
_INDEX_BITS, _CHECK_BITS = 12, 32
_INDEX, _CHECK = Field(_STASH, "index"), Field(_STASH, "check")
_TO_PUT, _FETCHED, _FETCHED_CHECK = (
    Field(_STASH, "to_put"),
    Field(_STASH, "fetched"),
    Field(_STASH, "fetched_check"),
)
_NEXT_INDEX = Array(f"{_STASH}_index", "register", 1, _INDEX_BITS)

TICKET = (_INDEX, _CHECK)


class Stash:
    """`kinds` has the type of each field that some clone keeps."""

    def __init__(self, kinds: Mapping[Field, FieldType]) -> None:
        self._kinds, self._shifts, self._bits = kinds, {}, 0
        for field, kind in kinds.items():
            self._shifts[field] = self._bits
            self._bits += kind.bits
        self._cells = Array(_STASH, "register", 1 << _INDEX_BITS, self._bits)

    @property
    def is_of_use(self) -> bool:
        return _INDEX_BITS + _CHECK_BITS < self._bits <= MAX_FIELD_BITS

    def header(self) -> Header:
        bits = {_INDEX: _INDEX_BITS, _CHECK: _CHECK_BITS, _FETCHED_CHECK: _CHECK_BITS}
        bits |= {_TO_PUT: self._bits, _FETCHED: self._bits}
        return Header(_STASH, {field.name: FieldType(width) for field, width in bits.items()}, metadata=True)

    def arrays(self) -> dict[str, Array]:
        return {array.name: array for array in (self._cells, _NEXT_INDEX)}

    def gather(self, kept: Container[Field]) -> Statement:
        """Put together a cell with these fields' values, in which all other fields are 0."""
        parts: list[Expression] = []
        for field, kind in self._kinds.items():
            if field in kept:
                parts.append(op("<<", op("&", field, (1 << kind.bits) - 1), self._shifts[field]))
        return Assign(_TO_PUT, _joined(parts))

    def put(self) -> list[Statement]:
        """Store what was gathered in the next cell, and fill in the `TICKET`."""
        return [
            ReadRegister(_INDEX, _NEXT_INDEX.name, Const(0)),
            WriteRegister(_NEXT_INDEX.name, Const(0), op("+", _INDEX, 1)),
            WriteRegister(self._cells.name, _INDEX, _TO_PUT),
            _checking(_TO_PUT, _CHECK),
        ]

    def fetch(self) -> list[Statement]:
        return [ReadRegister(_FETCHED, self._cells.name, _INDEX), _checking(_FETCHED, _FETCHED_CHECK)]

    @staticmethod
    def is_intact() -> Expression:
        return op("==", _FETCHED_CHECK, _CHECK)

    def fetched(self) -> dict[Field, Expression]:
        """Map each field to its value in the cell that was fetched."""
        values: dict[Field, Expression] = {}
        for field, kind in self._kinds.items():
            value = op("&", op(">>", _FETCHED, self._shifts[field]), (1 << kind.bits) - 1)
            values[field] = op("two_comp_mod", value, kind.bits) if kind.signed else value
        return values


def _checking(cell: Field, check: Field) -> Statement:
    return Hash(check, Const(0), Calculation("crc32", (cell,)), Const(1 << _CHECK_BITS))


def _joined(parts: Sequence[Expression]) -> Expression:
    """Join by halves, so that many fields make no deep expression."""
    if len(parts) < 2:
        return parts[0] if parts else Const(0)
    return op("|", _joined(parts[: len(parts) // 2]), _joined(parts[len(parts) // 2 :]))
