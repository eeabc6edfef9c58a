"""The check's own program, as BMv2 JSON. It shows in each packet what the packet met.

A chain of steps makes it too deep for one switch. The first table counts each key's packets in a register,
and the last in a counter. Between them the tables `rows`, `ranked` and `extra` write what their entries say.
Every row of `ranked` matches every packet, with one priority, so the earliest must win.
"""

import struct
from dataclasses import dataclass

from .record import Note

REGISTER, COUNTER = "seen", "passed"
WRITING_TABLES = ("rows", "ranked", "extra")
CELLS = 256
PRESET_CELL, PRESET_VALUE = 200, 7777  # No packet writes to it.
HEADERS_BYTES = 42  # Ethernet, IPv4 and UDP
FIELDS = struct.Struct("!BBIIII")  # key, whether to grow, count, and what each of WRITING_TABLES says
COUNT_AT = HEADERS_BYTES + 2
GROWTH_BYTES = 50
SHORTEST_FRAME_BYTES = 96

_STANDARD_METADATA = {"ingress_port": 9, "egress_spec": 9, "egress_port": 9, "instance_type": 32}
_STANDARD_METADATA |= {"packet_length": 32, "mcast_grp": 16, "egress_rid": 16, "_padding": 5}


@dataclass(frozen=True)
class Shape:
    """What differs between the program's versions."""

    depth: int
    first_size: int = 16
    last_size: int = 16
    carried_bits: int = 8
    register_cells: int = CELLS  # With 0 it has neither the register nor the counter.
    tables: tuple[str, ...] = ()  # Of WRITING_TABLES.
    can_grow: bool = False


def frame(key: int, *, serial: int = 0, length: int = SHORTEST_FRAME_BYTES, grows: bool = False) -> bytes:
    """Return a UDP packet that may not be fragmented. The serial is in its ports, which ICMP quotes."""
    start = struct.pack("!BBHHHBB", 0x45, 0, length - 14, 0, 0x4000, 64, 17)
    addresses = bytes([10, 4, 1, key, 10, 4, 2, 1])
    checksum = -int.from_bytes(start + addresses) % 0xFFFF
    ethernet = bytes.fromhex("0200000000010200000001100800")
    udp = struct.pack("!IHH", serial, length - 34, 0)
    headers = ethernet + start + checksum.to_bytes(2) + addresses + udp
    return (headers + FIELDS.pack(key, grows, 0, 0, 0, 0)).ljust(length, b"\0")


def row(table: str, key: int, value: int) -> Note:
    """Return an entry. In `ranked` the key, from 1 to 4, picks one of the bits that no packet has set."""
    match = {"match": {"key": [0, 8 << key]}, "priority": 1} if table == "ranked" else {"match": {"key": key}}
    return {"table": table, **match, "action_name": f"{table}_do", "action_params": {"to": value}}


def key_of(entry: Note) -> int:
    matched = entry["match"]["key"]
    return (matched[1] >> 3).bit_length() - 1 if entry["table"] == "ranked" else matched


def program(shape: Shape) -> Note:
    tables, actions = _tables_and_actions(shape)
    probe = {"headers": HEADERS_BYTES * 8, "key": 8, "grows": 8, "count": 32} | dict.fromkeys(
        WRITING_TABLES, 32
    )
    widths = {
        "standard_metadata": _STANDARD_METADATA,
        "carried": {f"value{step}": shape.carried_bits for step in range(shape.depth + 1)},
        "probe": probe,
        "tunnel": {"filler": GROWTH_BYTES * 8},
    }
    start = {
        "name": "start",
        "id": 0,
        "parser_ops": [_call("extract", {"type": "regular", "value": "probe"})],
        "transition_key": [],
        "transitions": [{"type": "default", "value": None, "next_state": None}],
    }
    register = {"name": REGISTER, "id": 0, "size": shape.register_cells, "bitwidth": 32}
    counter = {"name": COUNTER, "id": 0, "size": CELLS, "is_direct": False}
    return {
        "header_types": [
            {"name": f"{name}_t", "id": n, "fields": [[*field, False] for field in fields.items()]}
            for n, (name, fields) in enumerate(widths.items())
        ],
        "headers": [
            {"name": name, "id": n, "header_type": f"{name}_t", "metadata": name not in ("probe", "tunnel")}
            for n, name in enumerate(widths)
        ],
        "parsers": [{"name": "parser", "id": 0, "init_state": "start", "parse_states": [start]}],
        "deparsers": [{"name": "deparser", "id": 0, "order": ["probe", "tunnel"]}],
        "register_arrays": [register] if shape.register_cells else [],
        "counter_arrays": [counter] if shape.register_cells else [],
        "actions": actions,
        "pipelines": [
            {
                "name": "ingress",
                "id": 0,
                "init_table": "should_grow" if shape.can_grow else tables[0]["name"],
                "tables": tables,
                "conditionals": [_should_grow()] if shape.can_grow else [],
            },
            {"name": "egress", "id": 1, "init_table": None, "tables": []},
        ],
    }


def _tables_and_actions(shape: Shape) -> tuple[list[Note], list[Note]]:
    """Each table has one action, of one parameter, which is also its default."""
    key, count, argument = (
        _field("probe", "key"),
        _field("probe", "count"),
        {"type": "runtime_data", "value": 0},
    )
    counting, finishing = [], [_call("assign", _field("standard_metadata", "egress_spec"), _number(2))]
    if shape.register_cells:
        register = {"type": "register_array", "value": REGISTER}
        counting = [
            _call("register_read", count, register, key),
            _call("assign", count, {"type": "expression", "value": _operation("+", count, _number(1))}),
            _call("register_write", register, key, count),
        ]
        finishing.append(_call("count", {"type": "counter_array", "value": COUNTER}, key))

    def carried(step: int) -> Note:
        return _field("carried", f"value{step}")

    # name, key, size, width of the parameter, primitives
    chain = [("first", key, shape.first_size, 8, [*counting, _call("assign", carried(0), argument)])]
    if shape.can_grow:
        chain.insert(0, ("grow", key, 4, 8, [_call("add_header", {"type": "header", "value": "tunnel"})]))
    for step in range(shape.depth):
        passing_on = [_call("assign", carried(step + 1), argument)]
        chain.append((f"step{step}", carried(step), 4, shape.carried_bits, passing_on))
    for name in shape.tables:
        chain.append((name, key, 64, 32, [_call("assign", _field("probe", name), argument)]))
    chain.append(("last", carried(shape.depth), shape.last_size, 8, finishing))

    tables, actions = [], []
    for number, (name, matched, size, bits, primitives) in enumerate(chain):
        action, following = f"{name}_do", chain[number + 1][0] if name != "last" else None
        kind = "ternary" if name == "ranked" else "exact"
        parameters = [{"name": "to", "bitwidth": bits}]
        actions.append({"name": action, "id": number, "runtime_data": parameters, "primitives": primitives})
        tables.append(
            {
                "name": name,
                "id": number,
                "type": "simple",
                "max_size": size,
                "key": [{"match_type": kind, "name": "key", "target": matched["value"], "mask": None}],
                "action_ids": [number],
                "actions": [action],
                "next_tables": {action: following},
                "base_default_next": following,
                "default_entry": {"action_id": number, "action_data": ["0x0"]},
            }
        )
    return tables, actions


def _should_grow() -> Note:
    condition = _operation("==", _field("probe", "grows"), _number(1))
    return {
        "name": "should_grow",
        "id": 0,
        "expression": condition,
        "true_next": "grow",
        "false_next": "first",
    }


def _field(header: str, name: str) -> Note:
    return {"type": "field", "value": [header, name]}


def _number(value: int) -> Note:
    return {"type": "hexstr", "value": hex(value)}


def _operation(operator: str, left: Note, right: Note) -> Note:
    return {"type": "expression", "value": {"op": operator, "left": left, "right": right}}


def _call(primitive: str, *parameters: Note) -> Note:
    return {"op": primitive, "parameters": list(parameters)}
