"""Finds the registers, keys and parameters that hold a plain `enum` or `error`, from p4c's JSON alone.

The JSON lists each enum's members, but gives every such place the type `bit<32>`. A plain enum cannot be
cast, so places that are copied to or compared with each other have one type. A constant that meets one
shows that type in either of two ways:

- The source which p4c quotes for it names the enum. That may end before the member, as in `s = state_t`.
- An edit that renumbers the enum changes the constant. That finds the members which a parser gives, where
  p4c quotes nothing, and those under the name of a `const` or a `typedef`. If all of a place's constants
  stay as they were, then packets treat each of its numbers as before, whatever its type is.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import permutations
from typing import Any, NamedTuple

import msgspec

from tasuki.p4.faults import Place, decode
from tasuki.p4.program import CORE_ERRORS

Enums = Mapping[str, tuple[str, ...]]
"""The members of each enum, in the order of their numbers."""
Holder = tuple[str, ...]
"""A kind and names: ("register", name), ("key", table, name), ("parameter", action, name) or a field."""

_BITS = 32
_ERROR = "error"
_PARSER_ERROR = "field", "standard_metadata", "parser_error"
_SAME_TYPE = {"assign": (0, 1), "set": (0, 1), "register_read": (0, 1), "register_write": (0, 2)}
"""For each primitive that copies a value, the positions of its target and its source."""
_WITH_A_LITERAL = re.compile(r"[\w.]+ *(=|==|!=) *\d\w*|[\w.]+\.write\(.*, *\d\w*\)")
_OF_SEVERAL_PARTS = re.compile(r"&&|\|\||\?")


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


def holders_of_enums(program: bytes, edited: bytes) -> dict[Holder, list[str]]:
    """Name the enums that each register, key and parameter of a program may hold. Both must have loaded."""
    enums, afterwards, found = enums_in(program), _Uses(edited).constants_by_holder(), {}
    for holder, constants in _Uses(program).constants_by_holder().items():
        if holder[0] != "field" and not any(_WITH_A_LITERAL.fullmatch(each.source) for each in constants):
            highest = max(each.number for each in constants)
            possible = [name for name, members in enums.items() if highest < len(members)]
            named = [name for name in possible if any(each.names(name) for each in constants)]
            found[holder] = named or possible * (afterwards.get(holder, constants) != constants)
    return found


class _Constant(NamedTuple):
    number: int
    source: str

    def names(self, enum: str) -> bool:
        written = rf"\b{re.escape(enum.rpartition('.')[2])}\b"
        return bool(re.search(written, self.source)) and not _OF_SEVERAL_PARTS.search(self.source)


class _Uses:
    """Which places have one type, and the 32-bit constants that meet them."""

    def __init__(self, program: bytes) -> None:
        self._alike = defaultdict[Holder, set[Holder]](set)
        self._constants: list[tuple[Holder, _Constant]] = [(_PARSER_ERROR, _Constant(0, _ERROR))]
        document = msgspec.json.decode(program)
        actions = {action["id"]: action for action in document.get("actions", ())}
        for action in actions.values():
            self._read(action.get("primitives"), action, "")
        self._read([document.get("parsers"), document.get("pipelines")], {}, "")
        for parser in document.get("parsers", ()):
            for state in parser.get("parse_states", ()):
                self._read_select(state)
        for pipeline in document.get("pipelines", ()):
            for table in pipeline.get("tables", ()):
                self._read_table(table, actions)

    def constants_by_holder(self) -> dict[Holder, list[_Constant]]:
        """List for each place, in the program's order, the constants that meet any place of its type."""
        lists: dict[Holder, list[_Constant]] = {}
        for holder, constant in self._constants:
            shared, reached = lists.get(holder, []), [holder]
            shared.append(constant)
            for each in reached:  # The list grows as it is read.
                if each not in lists:
                    lists[each] = shared
                    reached += self._alike[each]
        return lists

    def _read(self, node: Any, action: Mapping[str, Any], source: str) -> None:
        if isinstance(node, dict):
            source = _quoted(node) or source
            if positions := _SAME_TYPE.get(str(node.get("op"))):
                self._join([node["parameters"][each] for each in positions], action, source)
            elif node.get("op") in ("==", "!="):
                self._join([node["left"], node["right"]], action, source)
        for part in node.values() if isinstance(node, dict) else node if isinstance(node, list) else ():
            self._read(part, action, source)

    def _read_select(self, state: Mapping[str, Any]) -> None:
        keys = state.get("transition_key") or ()
        for case in state.get("transitions", ()) if len(keys) == 1 else ():
            self._join([*keys, case], {}, "")

    def _read_table(self, table: Mapping[str, Any], actions: Mapping[int, Mapping[str, Any]]) -> None:
        entries = table.get("entries") or ()
        for position, key in enumerate(table.get("key", ())):
            if isinstance(target := key.get("target"), list):
                holder = "key", table["name"], key.get("name") or ".".join(target)
                self._join_values([("field", *target), holder], "")
                for entry in entries:
                    self._join_digits(holder, entry["match_key"][position].get("key"))
        for call in filter(None, (table.get("default_entry"), *(each["action_entry"] for each in entries))):
            action = actions[call["action_id"]]
            for parameter, digits in zip(
                action.get("runtime_data", ()), call.get("action_data") or (), strict=False
            ):
                if parameter["bitwidth"] == _BITS:
                    self._join_values([("parameter", action["name"], parameter["name"]), int(digits, 16)], "")

    def _join_digits(self, holder: Holder, digits: Any) -> None:
        self._join_values([holder, *_values_of({"type": "hexstr", "value": digits}, {})], "")

    def _join(self, operands: list[Any], action: Mapping[str, Any], source: str) -> None:
        self._join_values([value for each in operands for value in _values_of(each, action)], source)

    def _join_values(self, values: list[Holder | int], source: str) -> None:
        for one, other in permutations(values, 2):
            if isinstance(one, tuple) and isinstance(other, tuple):
                self._alike[one].add(other)
            elif isinstance(one, tuple) and isinstance(other, int):
                self._constants.append((one, _Constant(other, source)))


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
