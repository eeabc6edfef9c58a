"""Where p4c says that each part of a program came from, for tracing a packet in its author's terms.

A `Program` keeps no text and no statement's line, since nothing on an edit's path needs them. So this reads
p4c's JSON itself. To tell which statement chose a packet's port, it also makes a marked copy of the JSON,
in which every such statement is followed by one that notes its number in `LAST_CHOICE`.
"""

import json
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from tasuki.p4.bmv2.pipelines import source_line
from tasuki.p4.bmv2.schema import SourceInfo
from tasuki.p4.expressions import Field
from tasuki.p4.program import EGRESS_SPEC

LAST_CHOICE = Field("tasuki$trace", "last_choice")
_JUMPS = ("_jump", "_jump_if_zero")
_LONGEST_TEXT = 100

_Json = dict[str, Any]


@dataclass(frozen=True, slots=True)
class SourceExcerpt:
    """A piece of the source, and its "file:line". Both are empty where p4c has noted nothing."""

    text: str = ""
    line: str = ""


@dataclass(frozen=True, slots=True)
class SourceMap:
    """`nodes` has the tables and conditionals that p4c has placed. `choices` goes by `LAST_CHOICE`."""

    nodes: Mapping[str, SourceExcerpt]
    choices: Mapping[int, SourceExcerpt]
    marked_program: bytes


class _Info(SourceInfo):
    source_fragment: str = ""


def map_source(document: bytes) -> SourceMap:
    """Read a program that the loader has accepted."""
    program = json.loads(document)
    actions = {action["id"]: action for action in program.get("actions", ())}
    nodes = {}
    for pipeline in program["pipelines"]:
        for conditional in pipeline.get("conditionals", ()):
            nodes[conditional["name"]] = _excerpt(conditional)
        for table in pipeline.get("tables", ()):
            nodes[table["name"]] = _table_excerpt(table, actions)
    choices: dict[int, SourceExcerpt] = {}
    for action in actions.values():
        _mark_choices(action, choices)
    _declare_mark(program)
    placed = {name: excerpt for name, excerpt in nodes.items() if excerpt.line}
    return SourceMap(placed, choices, json.dumps(program).encode())


def _excerpt(part: _Json) -> SourceExcerpt:
    try:
        info = msgspec.convert(part.get("source_info"), _Info)
    except msgspec.ValidationError:
        return SourceExcerpt()
    return SourceExcerpt(" ".join(info.source_fragment.split())[:_LONGEST_TEXT], source_line(info))


def _table_excerpt(table: _Json, actions: Mapping[int, _Json]) -> SourceExcerpt:
    """p4c quotes a run of assignments from the first "=" on, so such a table is quoted by its statements."""
    own = _excerpt(table)
    action = actions.get((table.get("default_entry") or {}).get("action_id", -1))
    if action is None or not own.text.startswith("="):
        return own
    statements = dict.fromkeys(_excerpt(primitive).text for primitive in action.get("primitives", ()))
    return SourceExcerpt("; ".join(filter(None, statements))[:_LONGEST_TEXT], own.line)


def _mark_choices(action: _Json, choices: dict[int, SourceExcerpt]) -> None:
    """Add a mark behind each statement that sets the port, and move the jumps' targets to match."""
    primitives = action.get("primitives", [])
    jumps = [primitive for primitive in primitives if primitive.get("op") in _JUMPS]
    targets = [_target_of(jump) for jump in jumps]
    if None in targets:
        return
    marked: list[_Json] = []
    new_positions = {}
    for position, primitive in enumerate(primitives):
        new_positions[position] = len(marked)
        marked.append(primitive)
        if _sets_port(primitive):
            number = len(choices) + 1
            choices[number] = _excerpt(primitive)
            marked.append({"op": "assign", "parameters": [_field(LAST_CHOICE), _constant(number)]})
    for jump, target in zip(jumps, targets, strict=True):
        jump["parameters"][-1] = _constant(new_positions.get(target or 0, len(marked)))
    action["primitives"] = marked


def _target_of(jump: _Json) -> int | None:
    """Return where a jump goes, or None if that is not written as p4c writes it."""
    match jump.get("parameters"):
        case [*_, {"type": "hexstr", "value": str(digits)}] if digits.startswith("0x"):
            return int(digits, 16)
    return None


def _sets_port(primitive: _Json) -> bool:
    is_drop = primitive.get("op") in ("mark_to_drop", "drop")
    return is_drop or primitive.get("parameters", [])[:1] == [_field(EGRESS_SPEC)]


def _declare_mark(program: _Json) -> None:
    name = LAST_CHOICE.header
    unused_id = 1 + max(header["id"] for header in program["headers"])
    program["header_types"].append({"name": name, "fields": [[LAST_CHOICE.name, 32]]})
    program["headers"].append({"name": name, "id": unused_id, "header_type": name, "metadata": True})


def _field(field: Field) -> _Json:
    return {"type": "field", "value": [field.header, field.name]}


def _constant(value: int) -> _Json:
    return {"type": "hexstr", "value": hex(value)}
