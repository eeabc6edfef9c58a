"""Joins the base and a switch's segments into one program."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from tasuki import p4
from tasuki.stock import base
from tasuki.stock.embedding import FIRST_OWN_ERROR, Embedding
from tasuki.stock.memory import RegionAllocator
from tasuki.stock.refusals import require_linkable
from tasuki.stock.renaming import Names
from tasuki.stock.slots import SegmentSlot


@dataclass(frozen=True, slots=True)
class Linked:
    """A switch's program, and where each segment is in it, by the segment's name."""

    program: p4.Program
    segments: Mapping[str, SegmentSlot]

    def dump(self) -> bytes:
        """Return the JSON that BMv2 loads."""
        document = msgspec.json.decode(p4.dump_program(self.program))
        fields = [{"type": "field", "value": field} for field in base.RESUBMITTED_FIELDS]
        document["field_lists"] = [{"id": 1, "name": base.RESUBMIT, "elements": fields}]
        (action,) = (each for each in document["actions"] if each["name"] == base.RESUBMIT)
        action["primitives"].append({"op": "resubmit", "parameters": [{"type": "hexstr", "value": "0x1"}]})
        return msgspec.json.encode(document)


def link(segments: Mapping[str, p4.Program]) -> Linked:
    """Give the segments the slots from 1, in order. Raises `UnsupportedError` if one cannot be linked.

    A packet that is admitted for a slot leaves, behind its link header, with the bytes that the slot's
    segment alone would give it. Registers and counters change alike.
    """
    for name, segment in segments.items():
        require_linkable(name, segment)
    memory = RegionAllocator(base.FIRST_FREE_WORD)
    slots = {
        name: SegmentSlot.of(Names(number, each), memory)
        for number, (name, each) in enumerate(segments.items(), 1)
    }
    parts = [slot.names for slot in slots.values()]
    embedded = {slot.number: Embedding(slot) for slot in slots.values()}
    parsers = {number: each.parser() for number, each in embedded.items()}
    states = base.parser_states({number: parser.start for number, parser in parsers.items()})
    states += (state for parser in parsers.values() for state in parser.states.values())
    headers = [names.renamed(header) for names in parts for header in names.segment.headers.values()]
    meters = [names.renamed(a) for names in parts for a in names.segment.arrays.values() if a.kind == "meter"]
    program = p4.Program(
        headers=base.HEADERS | {header.name: header for header in headers},
        parser=p4.Parser(states[0].name, {state.name: state for state in states}),
        ingress=base.ingress({number: each.ingress() for number, each in embedded.items()}),
        egress=base.egress({number: each.egress() for number, each in embedded.items()}),
        deparser=(
            base.LINK,
            base.BODY,
            *(names.of(each) for names in parts for each in names.segment.deparser),
        ),
        stacks={
            names.of(stack): tuple(map(names.of, elements))
            for names in parts
            for stack, elements in names.segment.stacks.items()
        },
        arrays=base.arrays(memory.end) | {array.name: array for array in meters},
        checksums=tuple(checksum for each in embedded.values() for checksum in each.checksums()),
        errors=_errors(segments),
        aliases=base.ALIASES,
    )
    return Linked(program, slots)


def _errors(segments: Mapping[str, p4.Program]) -> dict[str, int]:
    own = {each.error_code(name) for each in segments.values() for name in (*each.errors, *p4.CORE_ERRORS)}
    core = {name: number for number, name in enumerate(p4.CORE_ERRORS)}
    return core | {f"own_{number}": FIRST_OWN_ERROR + number for number in sorted(own)}
