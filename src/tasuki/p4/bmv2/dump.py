"""Writes a `Program` as JSON that a stock simple_switch runs.

The bytes are canonical, because segments are named by their hash: they do not depend on the order in
which a program's mappings were filled, on ids, or on the names of types and calculations.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace

import msgspec

from tasuki.p4.bmv2.code_writer import CodeWriter, Json, as_json, hash_of, padded
from tasuki.p4.bmv2.pipelines import in_program_order
from tasuki.p4.entries import Call, Entry, Match, Range
from tasuki.p4.expressions import Field, Lookahead
from tasuki.p4.program import (
    SHARD_MARK,
    ByHit,
    Conditional,
    ControlFlow,
    Header,
    Key,
    Parameter,
    ParserState,
    Program,
    SelectKey,
    Table,
)

_FORMAT_VERSION = (2, 23)
_PADDING = "$padding$"


def dump_program(program: Program) -> bytes:
    return msgspec.json.encode(_JsonWriter(program).document())


def _numbered(items: Iterable[Json]) -> list[Json]:
    return [{"id": number, **item} for number, item in enumerate(items)]


class _JsonWriter:
    def __init__(self, program: Program) -> None:
        self._program = program
        self._code = CodeWriter(program)
        self._actions: dict[tuple[str, tuple[Parameter, ...], str], int] = {}
        self._tables: list[Table] = []

    def document(self) -> Json:
        program = self._program
        states = _numbered(self._state(state) for _, state in sorted(program.parser.states.items()))
        pipelines = [self._pipeline("ingress", program.ingress), self._pipeline("egress", program.egress)]
        checksums = self._checksums()
        learn_lists = self._code.learn_lists()
        return {
            "__meta__": {"version": _FORMAT_VERSION},
            **_declare_headers(program),
            "errors": sorted(program.errors.items(), key=lambda error: error[1]),
            "field_aliases": sorted(program.aliases.items()),
            "parsers": _numbered(
                [{"name": "parser", "init_state": program.parser.start, "parse_states": states}]
            ),
            "deparsers": _numbered([{"name": "deparser", "order": program.deparser}]),
            **self._arrays(),
            "calculations": _numbered(self._code.calculations()),
            **({"learn_lists": learn_lists} if learn_lists else {}),
            "checksums": checksums,
            "actions": [_action(number, *parts) for parts, number in self._actions.items()],
            "pipelines": _numbered(pipelines),
        }

    def _state(self, state: ParserState) -> Json:
        widths = [self._key_bits(key) for key in state.keys]
        transitions: list[Json] = []
        for case in state.cases:
            value = mask = "0x"
            for match, bits in zip(case.match, widths, strict=True):
                value, mask = value + padded(match.value, bits)[2:], mask + padded(match.mask, bits)[2:]
            transitions.append({"type": "hexstr", "value": value, "mask": mask, "next_state": case.next})
        return {
            "name": state.name,
            "parser_ops": [as_json(self._code.parser_step(step)) for step in state.steps],
            "transition_key": [as_json(self._code.data(key)) for key in state.keys],
            "transitions": [
                *transitions,
                {"type": "default", "value": None, "mask": None, "next_state": state.default},
            ],
        }

    def _key_bits(self, key: SelectKey) -> int:
        if isinstance(key, Lookahead):
            return key.bits
        return self._program.bits(
            key if isinstance(key, Field) else Field(self._program.stacks[key.stack][0], key.name)
        )

    def _pipeline(self, name: str, pipeline: ControlFlow) -> Json:
        nodes = in_program_order(pipeline.start, pipeline.nodes).values()
        tables = [node for node in nodes if isinstance(node, Table)]
        self._tables += tables
        profiles = (
            {"name": _profile_name(t), "max_size": t.max_size, "selector": hash_of(t.selector)}
            for t in tables
            if t.selector
        )
        conditionals = (
            {
                "name": c.name,
                "expression": as_json(self._code.condition(c.condition)),
                "true_next": c.true_next,
                "false_next": c.false_next,
            }
            for c in nodes
            if isinstance(c, Conditional)
        )
        return {
            "name": name,
            "init_table": pipeline.start,
            "tables": _numbered(map(self._table, tables)),
            "action_profiles": _numbered(profiles),
            "conditionals": _numbered(conditionals),
        }

    def _table(self, table: Table) -> Json:
        source_keys = table.keys
        if table.const_entries:
            table = replace(table, keys=tuple(map(self._const_key, table.keys)))
        ids = self._action_ids(table)
        kinds = {key.kind for key in table.keys}
        if isinstance(table.next, ByHit):
            next_tables = {"__HIT__": table.next.hit, "__MISS__": table.next.miss}
        else:
            next_tables = {name: table.next_after(name, hit=True) for name in ids}
        written: Json = {
            "name": table.name,
            "key": [self._key(key) for key in table.keys],
            "match_type": next((kind for kind in ("range", "ternary", "lpm") if kind in kinds), "exact"),
            "type": "indirect_ws" if table.selector else "simple",
            "max_size": table.max_size,
            "with_counters": table.direct_counter is not None,
            "direct_meters": table.direct_meter and _direct(table.direct_meter.name, table)["name"],
            "actions": list(ids),
            "action_ids": list(ids.values()),
            "next_tables": next_tables,
            "base_default_next": table.next_after(table.default.action if table.default else None, hit=False),
        }
        for key, source_key, written_key in zip(table.keys, source_keys, written["key"], strict=True):
            if key != source_key:
                written_key["is_prefix"] = True
        if table.key_changes:
            written["key_changes"] = table.key_changes
        if table.has_idle_timeouts:
            written["support_timeout"] = True
        if table.selector:
            written["action_profile"] = _profile_name(table)
        if table.default:
            constant = dict.fromkeys(("action_const", "action_entry_const"), table.const_default)
            written["default_entry"] = _call(table.default, ids) | constant
        if table.const_entries:
            written["entries"] = [
                {
                    "match_key": self._match(entry, table.keys),
                    "action_entry": _call(entry.calls[0], ids),
                    "priority": rank,
                }
                for rank, entry in enumerate(table.const_entries, start=1)
            ]
        return written

    def _action_ids(self, table: Table) -> dict[str, int]:
        """Tables that hold equal actions share one definition."""
        ids = {}
        for action in table.actions:
            parts = action.name, action.parameters, ",".join(self._code.body(action.body))
            ids[action.name] = self._actions.setdefault(parts, len(self._actions))
        return ids

    def _const_key(self, key: Key) -> Key:
        """Write an lpm key that is not whole bytes as ternary, since simple_switch misreads its prefixes."""
        return (
            replace(key, kind="ternary") if key.kind == "lpm" and self._program.bits(key.field) % 8 else key
        )

    def _key(self, key: Key) -> Json:
        mask = None if key.mask is None else padded(key.mask, self._program.bits(key.field))
        return {"match_type": key.kind, "name": key.name, "target": key.field, "mask": mask}

    def _match(self, entry: Entry, keys: Sequence[Key]) -> list[Json]:
        return [
            {"match_type": key.kind, **_const_match(match, key, self._program.bits(key.field))}
            for match, key in zip(entry.match, keys, strict=True)
        ]

    def _checksums(self) -> list[Json]:
        return _numbered(
            {
                "name": f"checksum_{number}",
                "target": checksum.target,
                "type": "generic",
                "calculation": self._code.calculation_name(checksum.calculation),
                "if_cond": as_json(self._code.condition(checksum.condition)),
                "verify": checksum.verify,
                "update": checksum.update,
            }
            for number, checksum in enumerate(self._program.checksums)
        )

    def _arrays(self) -> Json:
        written: dict[str, list[Json]] = {"register": [], "counter": [], "meter": []}
        for name, array in sorted(self._program.arrays.items()):
            more = {"bitwidth": array.bits} if array.kind == "register" else {"is_direct": False}
            more |= {} if array.first_cell is None else {"first_cell": array.first_cell}
            written[array.kind].append({"name": name, "size": array.size, **more})
        direct_meters = {}
        for table in self._tables:
            size = len(table.const_entries) or table.max_size  # what simple_switch takes for the table's
            binding = {"is_direct": True, "binding": table.name, "size": size}
            if table.direct_counter is not None:
                written["counter"].append(_direct(table.direct_counter, table) | binding)
            if meter := table.direct_meter:
                named = _direct(meter.name, table)
                direct_meters[named["name"]] = {**named, "result_target": meter.target, **binding}
        written["meter"] = [
            m | {"type": "bytes", "rate_count": 2} for m in (*written["meter"], *direct_meters.values())
        ]
        return {f"{kind}_arrays": _numbered(arrays) for kind, arrays in written.items()}


def _action(number: int, name: str, parameters: Iterable[Parameter], primitives: str) -> Json:
    declared = [{"name": each.name, "bitwidth": each.bits} for each in parameters]
    return {"id": number, "name": name, "runtime_data": declared, "primitives": as_json(f"[{primitives}]")}


def _direct(name: str, table: Table) -> Json:
    """Name a table's direct counter or meter. A shard's name also takes the shard's number."""
    _, mark, number = table.name.rpartition(SHARD_MARK)
    return {"name": f"{name}{mark}{number}", "first_cell": 0} if mark else {"name": name}


def _declare_headers(program: Program) -> Json:
    layouts: dict[bytes, Json] = {}
    headers: dict[str, Json] = {}
    for name, header in sorted(program.headers.items()):
        layout = _layout(header)
        layout = layouts.setdefault(msgspec.json.encode(layout), {"name": f"layout_{len(layouts)}", **layout})
        headers[name] = {
            "id": len(headers),
            "name": name,
            "header_type": layout["name"],
            "metadata": header.metadata,
        }
    stacks = (
        {
            "name": name,
            "header_type": headers[elements[0]]["header_type"],
            "size": len(elements),
            "header_ids": [headers[element]["id"] for element in elements],
        }
        for name, elements in sorted(program.stacks.items())
    )
    return {
        "header_types": _numbered(layouts.values()),
        "headers": list(headers.values()),
        "header_stacks": _numbered(stacks),
    }


def _layout(header: Header) -> Json:
    """simple_switch wants whole bytes even of metadata."""
    fields = [
        (name, "*" if t.varbit else t.bits, t.signed, t.saturating) for name, t in header.fields.items()
    ]
    if spare_bits := -header.fixed_bits % 8:
        fields.append((f"{_PADDING}{len(fields)}", spare_bits, False, False))
    if any(kind.varbit for kind in header.fields.values()):
        return {"fields": fields, "max_length": -(-sum(kind.bits for kind in header.fields.values()) // 8)}
    return {"fields": fields}


def _profile_name(table: Table) -> str:
    return f"{table.name}$selector"


def _call(call: Call, ids: dict[str, int]) -> Json:
    return {"action_id": ids[call.action], "action_data": [hex(argument) for argument in call.arguments]}


def _const_match(match: Match, key: Key, bits: int) -> Json:
    if isinstance(match, Range):
        return {"start": padded(match.low, bits), "end": padded(match.high, bits)}
    written: Json = {"key": padded(match.value, bits)}
    if key.kind == "ternary":
        written["mask"] = padded(match.mask, bits)
    elif key.kind == "lpm":
        written["prefix_length"] = match.mask.bit_count()
    return written
