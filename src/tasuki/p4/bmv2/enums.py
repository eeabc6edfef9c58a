"""Finds the registers, keys and parameters that hold a plain `enum` or `error`, from p4c's JSON alone.

The JSON lists each enum's members, but gives every such place the type `bit<32>`. A plain enum cannot be
cast, so places that are copied to or compared with each other have one type. A constant that meets one
shows that type by the source which p4c quotes for it. That may end before the member, as in `s = state_t`.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import permutations
from typing import Any

import msgspec

from tasuki.p4.faults import Place, decode
from tasuki.p4.program import CORE_ERRORS

Enums = Mapping[str, tuple[str, ...]]
"""The members of each enum, in the order of their numbers."""
Holder = tuple[str, ...]
"""A kind and names: ("register", name), ("key", table, name), ("parameter", action, name) or a field."""

_ERROR = "error"
_PARSER_ERROR = "field", "standard_metadata", "parser_error"
_SAME_TYPE = {"assign": (0, 1), "set": (0, 1), "register_read": (0, 1), "register_write": (0, 2)}
"""For each primitive that copies a value, the positions of its target and its source."""


class _Declared(msgspec.Struct):
    name: str
    entries: list[tuple[str, int]] = []


class _Declarations(msgspec.Struct):
    enums: list[_Declared] = []
    errors: list[tuple[str, int]] = []


def enums_in(program: bytes) -> Enums:
    """Return a program's plain enums. `error` is among them if the program adds members to it."""
    with Place("program"):
        declared = decode(program, _Declarations)
    errors = [_Declared(_ERROR, declared.errors)] * (len(declared.errors) > len(CORE_ERRORS))
    return {
        each.name: tuple(name for name, _ in sorted(each.entries, key=lambda entry: entry[1]))
        for each in (*declared.enums, *errors)
    }


def holders_of_enums(program: bytes) -> dict[Holder, str]:
    """Name the enum of each place that has one. The program must have loaded."""
    document, enums, uses = msgspec.json.decode(program), enums_in(program), _Uses()
    for action in document.get("actions", ()):
        uses.read(action.get("primitives"), action, "")
    uses.read([document.get("parsers"), document.get("pipelines")], {}, "")
    for pipeline in document.get("pipelines", ()):
        for table in pipeline.get("tables", ()):
            uses.read_table(table)
    found: list[tuple[Holder, str]] = [(_PARSER_ERROR, _ERROR)] * (_ERROR in enums)
    for holder, number, source in uses.constants:
        for name, members in enums.items():
            if 0 <= number < len(members) and _may_name(source, name, number):
                found.append((holder, name))
    types: dict[Holder, str] = {}
    for holder, name in found:  # The list grows as it is read.
        if holder not in types:
            types[holder] = name
            found += [(other, name) for other in uses.alike[holder]]
    return types


def _may_name(source: str, enum: str, number: int) -> bool:
    """p4c quotes no source in a parser, where any constant but an initial 0 may be a member."""
    written = re.escape(enum.rpartition(".")[2])
    return bool(re.search(rf"\b{written}\b", source) if source else number)


class _Uses:
    """Which places have one type, and the 32-bit constants that meet them, each with its quoted source."""

    def __init__(self) -> None:
        self.alike = defaultdict[Holder, set[Holder]](set)
        self.constants: list[tuple[Holder, int, str]] = []

    def read(self, node: Any, action: Mapping[str, Any], source: str) -> None:
        if isinstance(node, dict):
            source = _quoted(node) or source
            if positions := _SAME_TYPE.get(str(node.get("op"))):
                self._join([node["parameters"][each] for each in positions], action, source)
            elif node.get("op") in ("==", "!="):
                self._join([node["left"], node["right"]], action, source)
        for part in node.values() if isinstance(node, dict) else node if isinstance(node, list) else ():
            self.read(part, action, source)

    def read_table(self, table: Mapping[str, Any]) -> None:
        for key in (each for each in table.get("key", ()) if isinstance(each.get("target"), list)):
            name = key.get("name") or ".".join(key["target"])
            self.alike["field", *key["target"]].add(("key", table["name"], name))

    def _join(self, operands: list[Any], action: Mapping[str, Any], source: str) -> None:
        values = [value for each in operands for value in _values_of(each, action)]
        for one, other in permutations(values, 2):
            if isinstance(one, tuple) and isinstance(other, tuple):
                self.alike[one].add(other)
            elif isinstance(one, tuple) and isinstance(other, int):
                self.constants.append((one, other, source))


def _quoted(node: Mapping[str, Any]) -> str:
    info = node.get("source_info")
    return str(info.get("source_fragment", "")) if isinstance(info, dict) else ""


def _values_of(operand: Any, action: Mapping[str, Any]) -> Iterator[Holder | int]:
    """Yield the places and the constants that an operand may equal, with no arithmetic in between."""
    match operand:
        case {"type": "field", "value": [header, name]}:
            yield "field", header, name
        case {"type": "register_array", "value": name}:
            yield "register", name
        case {"type": "runtime_data" | "local", "value": index} if action:
            yield "parameter", action["name"], action["runtime_data"][index]["name"]
        case {"type": "hexstr", "value": str(digits)} if re.fullmatch("0x[0-9a-f]{8}", digits):
            yield int(digits, 16)
        case {"type": "expression", "value": inner}:
            yield from _values_of(inner, action)
        case {"op": "?", "left": one, "right": other}:
            yield from (*_values_of(one, action), *_values_of(other, action))
