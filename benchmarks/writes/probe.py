"""A program that is too deep for one switch, and whose output shows which writes a packet met.

Each of its steps looks up the last one's result. A write gives every step a row for a new value and deletes
the row for the old one, so a packet that met only part of a write comes out with 0. A large table is last.
"""

import json
import struct

from tasuki import api, p4
from tasuki.fabric import Fabric
from tasuki.p4 import Assign, Const, Field, FieldType, Param

FRAME = struct.Struct("!14xIIIQ")
"""After an Ethernet header: the large table's key and result, the steps' result, and the packet's number."""
LARGE = "large"


def depth_for(fabric: Fabric) -> int:
    return max(switch.model.stages for switch in fabric.switches.values()) + 2


def _table(name: str, keys: list[Field], target: Field, then: str, size: int) -> p4.Table:
    action = p4.Action("set", (p4.Parameter("to", 24),), (Assign(target, Param(0)),))
    named = tuple(p4.Key(key.name, key, "exact") for key in keys)
    return p4.Table(name, named, (action,), p4.Call("set", (0,)), then, max_size=size)


def program(depth: int, large_size: int) -> dict:
    values = [Field("m", f"value{i}") for i in range(depth + 1)]
    tables = []
    for i in range(depth):
        then = f"step{i + 1}" if i + 1 < depth else LARGE
        tables.append(_table(f"step{i}", [values[i]], values[i + 1], then, 4))
    tables.append(_table(LARGE, [Field("h", "key"), values[-1]], Field("h", "found"), "finish", large_size))
    finish = p4.Action(
        "finish", (), (Assign(Field("h", "steps"), values[-1]), Assign(p4.EGRESS_SPEC, Const(2)))
    )
    tables.append(p4.Table("finish", (), (finish,), p4.Call("finish"), None, const_default=True))
    widths = {
        p4.STANDARD_METADATA: {"ingress_port": 9, "egress_spec": 9, "egress_port": 9, "instance_type": 32},
        "m": {value.name: 24 for value in values},
        "h": {"ethernet": 112, "key": 32, "found": 32, "steps": 32},
    }
    widths[p4.STANDARD_METADATA]["packet_length"] = 32
    headers = {}
    for name, fields in widths.items():
        headers[name] = p4.Header(name, {n: FieldType(bits) for n, bits in fields.items()}, name != "h")
    parser = p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))})
    ingress = p4.ControlFlow("step0", {table.name: table for table in tables})
    return json.loads(p4.dump_program(p4.Program(headers, parser, ingress, p4.ControlFlow(), ("h",))))


def _row(table: str, match: dict[str, int], to: int) -> api.Row:
    return {"table": table, "match": match, "action_name": "set", "action_params": {"to": to}}


def steps(depth: int, value: int) -> list[api.Row]:
    """Return the rows that make every step give `value`."""
    return [_row(f"step{i}", {f"value{i}": value if i else 0}, value) for i in range(depth)]


def large_row(depth: int, key: int, to: int) -> api.Row:
    """Return a row that matches while the steps give 1."""
    return _row(LARGE, {"key": key, f"value{depth}": 1}, to)


def deployment(
    fabric: Fabric,
    vni: int,
    *,
    rows: int = 0,
    large_size: int = 1024,
    deliver_to: str | None = None,
    **keys: object,
) -> bytes:
    """Return a request whose steps give 1, between the fabric's first endpoint and its last."""
    depth, (first, *_, last) = depth_for(fabric), fabric.endpoints
    entries = steps(depth, 1) + [large_row(depth, key, 1) for key in range(rows)]
    request = {
        "program": program(depth, large_size),
        "entries": {"table_entries": entries},
        "ports": [
            {"port": 1, "endpoint": first, "vni": vni},
            {"port": 2, "endpoint": last, "vni": vni + 1, "deliver_to": deliver_to},
        ],
        "demand": [{"from": 1, "to": 2, "pps": 5000, "packet_bytes": 64}],
    }
    return json.dumps(request | keys).encode()
