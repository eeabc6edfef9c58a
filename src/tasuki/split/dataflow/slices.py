"""Follows the parts of a wide field separately, where the program writes only some, such as a prefix.

The other parts are then seen to be merely moved. They stay in the frame, and an invalid header remembers
only as many bits as were written to it.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial, reduce

from tasuki import p4
from tasuki.split.dataflow.terms import Term, Terms, all_bits

_LEAST_SLICED_BITS = 64
_MOST_PARTS = 4


class FieldSlices:
    """Fields of one name and width have the same parts, since a tunnel copies them to one another."""

    def __init__(self, program: p4.Program, terms: Terms) -> None:
        self._program, self._terms = program, terms
        self._masks = _masks_of_parts(program)
        self._parts: dict[tuple[Term, int], Term] = {}

    def by_parts(self, term: Term, field: p4.Field, name: Callable[[Term], Term]) -> Term:
        """Return an equal term. `name` is given each part of this version of the field, or else the whole."""
        masks = self._masks.get((field.name, self._program.bits(field))) if self._masks else None
        if not masks or term.kind not in ("?", "|") or term.label or not term.portable:
            return name(term)
        parts = {mask: name(self._part(term, mask)) for mask in masks}
        whole = reduce(partial(self._terms.apply, "|"), parts.values())
        self._parts |= {(whole, mask): part for mask, part in parts.items()}
        return whole

    def _part(self, term: Term, mask: int) -> Term:
        pending = [term]
        while pending:
            inner = _inner_terms(pending[-1], mask)
            if (pending[-1], mask) in self._parts:
                pending.pop()
            elif unknown := [each for each in inner if (each, mask) not in self._parts]:
                pending += unknown
            else:
                self._parts[pending[-1], mask] = self._joined(pending[-1], mask, inner)
        return self._parts[term, mask]

    def _joined(self, term: Term, mask: int, inner: tuple[Term, ...]) -> Term:
        parts = [self._parts[each, mask] for each in inner]
        if not parts:
            return self._terms.mask(term, mask)
        if term.kind == "?":
            return self._terms.select(term.operands[0], *parts)
        return self._terms.apply("|", *parts) if term.kind == "|" else parts[0]


def _inner_terms(term: Term, mask: int) -> tuple[Term, ...]:
    """Return the operands that give a term's bits under the mask.

    The result is empty if the term has no bits under the mask, or no bits outside it.
    """
    if term.ones & mask in (0, term.ones):
        return ()
    if term.kind == "&" and term.operands[1].kind == "const" and term.operands[1].value & mask == mask:
        return term.operands[:1]
    return term.operands[-2:] if term.kind in ("?", "|") else ()


def _masks_of_parts(program: p4.Program) -> dict[tuple[str, int], list[int]]:
    """To write a slice is to keep the field's other bits, by a mask."""
    kept: dict[tuple[str, int], set[int]] = defaultdict(set)
    wide = {
        p4.Field(header.name, name)
        for header in program.headers.values()
        for name, kind in header.fields.items()
        if kind.bits >= _LEAST_SLICED_BITS
    }
    footprints = (each for node in program.nodes() for each in p4.footprints(node)) if wide else ()
    for statement in (each for code in footprints if wide & code.writes for each in code.statements):
        if (
            isinstance(statement, p4.Assign)
            and (bits := program.bits(statement.target)) >= _LEAST_SLICED_BITS
        ):
            for part in p4.walk(statement.value):
                match part:
                    case p4.Op("&", (statement.target, p4.Const(mask))):
                        kept[statement.target.name, bits].add(mask)
    found = {}
    for (name, bits), masks in kept.items():
        parts = [all_bits(bits)]
        for mask in sorted(masks):
            parts = [piece for part in parts for piece in (part & mask, part & ~mask) if piece]
        if 1 < len(parts) <= _MOST_PARTS:
            found[name, bits] = parts
    return found
