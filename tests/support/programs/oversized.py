"""Programs with a table or an array that is larger than a tiny switch, though it has few rows or cells."""

from dataclasses import replace

from tasuki import p4
from tasuki.workload import RMT
from tests.support.programs import samples

TINY = replace(RMT, stages=8, sram_blocks_per_stage=1)
ROWS_ON_A_SWITCH = 65
KEY, SHOWN, COUNT = p4.Field("h", "key"), p4.Field("h", "shown"), p4.Field("m", "count")
_SEND = p4.Assign(p4.EGRESS_SPEC, p4.Const(2))


def frame(key: int) -> bytes:
    return key.to_bytes(2).ljust(20, b"\0")


def shown_in(sent: bytes) -> int:
    return int.from_bytes(sent[2:6])


def lookup_program(size: int, kind: p4.MatchKind = "ternary") -> p4.Program:
    """Looks `key` up in table `big`, and shows the row's mark. An action that no row uses makes rows wide."""
    actions = (
        p4.Action("show", (p4.Parameter("mark", 16),), (p4.Assign(SHOWN, p4.Param(0)),)),
        p4.Action("wide", (p4.Parameter("unused", 16_000),)),
    )
    keys = (p4.Key("key", KEY, kind),)
    table = p4.Table("big", keys, actions, p4.Call("show", (0,)), "send", size, direct_counter="hits")
    return _program(replace(table, has_idle_timeouts=True), samples.step("send", _SEND))


def row(match: int | list[int], mark: int, priority: int = 0, **keys) -> dict:
    call = {"action_name": "show", "action_params": {"mark": mark}}
    return {"table": "big", "match": {"key": match}, "priority": priority, **call, **keys}


def counting_program(size: int, width_bits: int = 32, *, is_used: bool = True) -> p4.Program:
    """Counts a packet in cell `key` of register `counts` and of counter `seen`, and shows the count."""
    counting = (
        p4.ReadRegister(COUNT, "counts", KEY),
        p4.Assign(COUNT, p4.op("+", COUNT, 1)),
        p4.WriteRegister("counts", KEY, COUNT),
    )
    showing = p4.Assign(SHOWN, COUNT), p4.Count("seen", KEY), _SEND
    plain = _program(
        replace(samples.step("count", *counting * is_used), next="show"), samples.step("show", *showing)
    )
    arrays = p4.Array("counts", "register", size, width_bits), p4.Array("seen", "counter", size)
    return replace(plain, arrays={array.name: array for array in arrays})


def metering_program(size: int) -> p4.Program:
    """Shows the colour that the cell of meter `limit` which `key` names gives a packet."""
    plain = _program(samples.step("police", p4.Meter(COUNT, "limit", KEY), p4.Assign(SHOWN, COUNT), _SEND))
    return replace(plain, arrays={"limit": p4.Array("limit", "meter", size)})


def _program(*nodes: p4.Table) -> p4.Program:
    plain = samples.program(nodes)
    return replace(
        plain,
        headers=plain.headers
        | {"m": samples.header("m", metadata=True, count=32), "h": samples.header("h", key=16, shown=32)},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
        arrays={},
        checksums=(),
    )
