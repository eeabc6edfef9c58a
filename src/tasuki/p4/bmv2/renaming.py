"""Follows a call of `hash` from one version of a program to the next.

p4c numbers the calls in order, so one that is added or removed renames the later ones. It does the same to
local variables. A call is therefore matched by whichever of its text, its action, its input and its target
field are unchanged.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct, structs

from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.profiles import profiles_by_json_name
from tasuki.p4.faults import Document, ErrorContext, decode
from tasuki.p4.settings import CrcEntry

_LIKENESSES = (
    ("text", "action", "inputs"),
    ("action", "inputs", "target"),
    ("action", "inputs"),
    ("inputs", "target"),
    ("inputs",),
    ("action", "target"),
    ("action",),
    ("target",),
    (),
)
"""What two calls of one algorithm may have in common, the most telling first."""
_NUMBER_OF_A_LOCAL = re.compile(r"(\['scalars', '[^'.]*?)(_\d+)*'")


class _SourceInfo(Struct):
    source_fragment: str = ""


class _Primitive(Struct):
    op: str = ""
    parameters: tuple[schema.Operand | int, ...] = ()
    source_info: _SourceInfo | None = None


class _NamedAction(Struct):
    name: str = ""
    primitives: list[_Primitive] = []


class _Hashes(Struct):
    actions: list[_NamedAction] = []
    calculations: list[schema.CalculationJson] = []


class _Call(NamedTuple):
    name: str
    algorithm: str
    action: str
    inputs: tuple[str, ...]
    target: str
    text: str


def follow_crcs(crcs: Mapping[str, CrcEntry], old: Document, new: Document) -> dict[str, CrcEntry]:
    """Return the old program's CRCs under the names that the new one has for the same calls.

    A CRC whose call cannot be identified is left out, so that the new version has a warning about it.
    """
    before, after = _calls_in(old), _calls_in(new)
    renamed: dict[str, str | None] = dict.fromkeys(call.name for call in before)
    for likeness in _LIKENESSES:
        taken = set(renamed.values())
        theirs = _grouped((call for call in after if call.name not in taken), likeness)
        for key, names in _grouped((call for call in before if not renamed[call.name]), likeness).items():
            if len(names) == len(theirs[key]) and (len(names) == 1 or {"inputs", "target"} <= set(likeness)):
                renamed.update(zip(names, theirs[key], strict=True))
    selectors = {each.name: name for name, each in profiles_by_json_name(new).items()}
    renamed |= {name: selectors.get(each.name) for name, each in profiles_by_json_name(old).items()}
    followed = {}
    for name, crc in crcs.items():
        if new_name := renamed.get(name, name):
            followed[new_name] = structs.replace(crc, calculation=new_name)
    return followed


def _grouped(calls: Iterable[_Call], likeness: Sequence[str]) -> dict[tuple[object, ...], list[str]]:
    names: dict[tuple[object, ...], list[str]] = defaultdict(list)
    for call in calls:
        names[call.algorithm, *(getattr(call, part) for part in likeness)].append(call.name)
    return names


def _calls_in(document: Document) -> list[_Call]:
    """List a program's calls of `hash`. Inputs that p4c copied to temporaries are traced back."""
    with ErrorContext("program"):
        raw = decode(document, _Hashes)
    calculations, calls = {each.name: each for each in raw.calculations}, {}
    for action in raw.actions:
        given: dict[str, str] = {}
        # Actions without a dot in their names are made by p4c, and named by their line.
        own_name = action.name if "." in action.name else ""
        for primitive in action.primitives:
            operands = [each for each in primitive.parameters if isinstance(each, schema.Operand)]
            if primitive.op == "assign" and len(operands) == 2:
                given[repr(operands[0].value)] = repr(operands[1].value)
            for operand in operands:
                calculation = calculations.get(str(operand.value)) if operand.type == "calculation" else None
                if calculation and calculation.name not in calls:
                    fields = (repr(each.value) for each in calculation.input)
                    inputs = tuple(_unnumbered(given.get(each, each)) for each in fields)
                    target = _unnumbered(repr(operands[0].value))
                    text = primitive.source_info.source_fragment if primitive.source_info else ""
                    name, algorithm = calculation.name, calculation.algo
                    calls[name] = _Call(name, algorithm, own_name, inputs, target, text)
    return [calls[name] for name in calculations if name in calls]


def _unnumbered(operand: str) -> str:
    return _NUMBER_OF_A_LOCAL.sub(r"\1'", operand)
