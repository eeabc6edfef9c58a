"""Follows a call of `hash` from one version of a program to the next.

p4c numbers them in order, so one that is added or removed renames the later ones. A call is known by its
algorithm and by the field that it sets.
"""

from collections import defaultdict
from collections.abc import Mapping

from msgspec import Struct, structs

from tasuki.p4.bmv2 import schema
from tasuki.p4.faults import Document, Place, decode
from tasuki.p4.settings import CrcEntry

_Call = tuple[str, str]


class _Hashes(Struct):
    actions: list[schema.Action] = []
    calculations: list[schema.Calculation] = []


def follow_crcs(crcs: Mapping[str, CrcEntry], old: Document, new: Document) -> dict[str, CrcEntry]:
    """Return the old program's CRCs under the names that the new one has for the same calls.

    A call that has changed keeps its name, unless that has gone to one which was there before.
    """
    before, after = _names_by_call(old), _names_by_call(new)
    renamed: dict[str, str] = {}
    for call, names in before.items():
        if len(names) == len(after.get(call, ())):
            renamed.update(zip(names, after[call], strict=True))
    taken, followed = set(renamed.values()), {}
    for name, crc in crcs.items():
        if name in renamed:
            followed[renamed[name]] = structs.replace(crc, calculation=renamed[name])
        elif name not in taken:
            followed[name] = crc
    return followed


def _names_by_call(document: Document) -> dict[_Call, list[str]]:
    with Place("program"):
        raw = decode(document, _Hashes)
    targets = {}
    for action in raw.actions:
        for primitive in action.primitives:
            operands = [each for each in primitive.parameters if isinstance(each, schema.Operand)]
            for operand in operands:
                if operand.type == "calculation":
                    targets[str(operand.value)] = repr(operands[0].value)
    names = defaultdict(list)
    for calculation in raw.calculations:
        if calculation.name in targets:
            names[calculation.algo, targets[calculation.name]].append(calculation.name)
    return names
