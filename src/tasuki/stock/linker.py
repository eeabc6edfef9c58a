"""Joins the base and a switch's segments into one program."""

from collections.abc import Mapping
from dataclasses import dataclass

from tasuki import p4
from tasuki.stock import base
from tasuki.stock.embedding import FIRST_OWN_ERROR, Embedding
from tasuki.stock.refusals import require_linkable
from tasuki.stock.renaming import Names


@dataclass(frozen=True, slots=True)
class Linked:
    """A switch's program, and by each segment's name its slot and what its parts are called."""

    program: p4.Program
    segments: Mapping[str, Names]


def link(segments: Mapping[str, p4.Program]) -> Linked:
    """Give the segments the slots from 1, in order. Raises `UnsupportedError` if one cannot be linked.

    A packet that `arrive` accepts for a slot leaves, behind its link header, with the bytes that the slot's
    segment alone would give it. Registers and counts of packets change alike. Counts of bytes do not.
    """
    for name, segment in segments.items():
        require_linkable(name, segment)
    named = {name: Names(slot, segment) for slot, (name, segment) in enumerate(segments.items(), 1)}
    parts = named.values()
    embedded = {names.slot: Embedding(names) for names in parts}
    parsers = {slot: each.parser() for slot, each in embedded.items()}
    start = base.start_state({slot: parser.start for slot, parser in parsers.items()})
    states = [start, *(state for parser in parsers.values() for state in parser.states.values())]
    headers = [names.renamed(header) for names in parts for header in names.segment.headers.values()]
    arrays = [names.renamed(array) for names in parts for array in names.segment.arrays.values()]
    program = p4.Program(
        headers=base.HEADERS | {header.name: header for header in headers},
        parser=p4.Parser(start.name, {state.name: state for state in states}),
        ingress=base.ingress({slot: each.ingress() for slot, each in embedded.items()}),
        egress=base.egress({slot: each.egress() for slot, each in embedded.items()}),
        deparser=(base.LINK, *(names.of(header) for names in parts for header in names.segment.deparser)),
        stacks={
            names.of(stack): tuple(map(names.of, elements))
            for names in parts
            for stack, elements in names.segment.stacks.items()
        },
        arrays={array.name: array for array in (base.STRAYS, *arrays)},
        checksums=tuple(checksum for each in embedded.values() for checksum in each.checksums()),
        errors=_errors(segments),
        aliases=base.ALIASES,
    )
    return Linked(program, named)


def _errors(segments: Mapping[str, p4.Program]) -> dict[str, int]:
    own = {each.error_code(name) for each in segments.values() for name in (*each.errors, *p4.CORE_ERRORS)}
    core = {name: number for number, name in enumerate(p4.CORE_ERRORS)}
    return core | {f"own_{number}": FIRST_OWN_ERROR + number for number in sorted(own)}
