"""The part of a linked program that belongs to no tenant.

    first pass    the tag's entry ─▶ arrive ─▶ depart, or else resubmit
    second pass   the slot's parser ─▶ its ingress ─▶ depart
    egress        the slot's egress ─▶ count

A packet is *admitted* if its tag's entry is of its generation, lists the port that it came by, and still has
the rows of its revision. Any other packet goes to the agent untouched. No table runs before the parser, so a
packet that is to run a segment is resubmitted with that segment's *slot*. BMv2 takes it next, ahead of all
others. It goes to the agent too if `depart` has no row for its output port. `arrive` only counts.

The packets that went to the agent are numbered, for each tag. An entry opens only if the agent has seen the
last of them, so none is overtaken.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from tasuki import p4
from tasuki.forwarding.packets import TAGS
from tasuki.p4.program import ADDED_PREFIX
from tasuki.stock import memory
from tasuki.stock.frame import (
    ETHER_TYPE,
    FIELD_BITS,
    HEADER_BYTES,
    LOCAL_UNICAST,
    PORTS,
    FrameKind,
    SwitchOrder,
)

CPU_PORT = 510
PORT_BITS, NUMBER_BITS = 9, 32
ARRIVE, DEPART, COUNT, GO = "arrive", "depart", "count", "go"
AFTER_INGRESS, AFTER_EGRESS = "is_dropped_in_ingress", "is_dropped_in_egress"

_OWN_MEMORY = memory.RegionAllocator()
FLUSHED = _OWN_MEMORY.take(FIELD_BITS["note"], PORTS)
COUNTS = _OWN_MEMORY.take(memory.COUNT_BITS, 1 << 18)
"""The packets of the routes. Its agent says which cell counts what."""
FIRST_FREE_WORD = _OWN_MEMORY.end


class EntryWord(NamedTuple):
    """What a tag stands for. Slot 0 runs no segment. `sources` has a bit for each port that it admits.

    A packet with no revision gets the `stamp`. `drops` is a cell of `COUNTS`.
    """

    sources: int = 0
    generation: int = 0
    slot: int = 0
    in_port: int = 0
    replica: int = 0
    stamp: int = 0
    floor: int = 0
    drops: int = 0

    def pack(self) -> bytes:
        rest = sum(number << NUMBER_BITS * place for place, number in enumerate(self[1:]))
        return (rest << PORTS | self.sources).to_bytes(memory.WORD_BYTES)


_ENTRY_BITS = PORTS + NUMBER_BITS * (len(EntryWord._fields) - 1)
_ENTRIES = p4.Array("entries", "register", TAGS + 1, _ENTRY_BITS)
_SERIALS = p4.Array("serials", "register", TAGS + 1, FIELD_BITS["note"])

LINK, BODY, _NOTES = "link", "body", "base"
_NOTED = {
    "entry": _ENTRY_BITS, "admitted": 1, "slot": 16, "replica": NUMBER_BITS, "length": 32,
    "out_port": PORT_BITS, "dropped": 1, "exited": 1, "hit": 1, "call": NUMBER_BITS, "number": 64, "sent": 32,
}  # fmt: skip
_ENTRY, _ADMITTED, _SLOT, REPLICA, LENGTH, OUT_PORT, DROPPED, EXITED, HIT, CALL, NUMBER, _SENT = (
    p4.Field(_NOTES, name) for name in _NOTED
)
_PORT, _GENERATION, _TAG, _KIND, REVISION, _ORDER, _NOTE = (p4.Field(LINK, name) for name in FIELD_BITS)
_BODY = p4.Field(BODY, "word")

_QUEUEING = {"enq_timestamp": 32, "enq_qdepth": 19, "deq_timedelta": 32, "deq_qdepth": 19, "qid": 5}
_INTRINSIC = {
    "ingress_global_timestamp": 48, "egress_global_timestamp": 48, "mcast_grp": 16, "egress_rid": 16,
    "priority": 3,
}  # fmt: skip
_STANDARD = {
    "ingress_port": PORT_BITS, "egress_spec": PORT_BITS, "egress_port": PORT_BITS, "instance_type": 32,
    "packet_length": 32, "checksum_error": 1, "parser_error": 32, **_QUEUEING, **_INTRINSIC,
}  # fmt: skip
_LAYOUTS = {
    p4.STANDARD_METADATA: _STANDARD,
    LINK: FIELD_BITS,
    BODY: {"word": memory.WORD_BITS},
    _NOTES: _NOTED,
}

HEADERS = {memory.HEADER.name: memory.HEADER} | {
    name: p4.Header(
        name, {field: p4.FieldType(bits) for field, bits in layout.items()}, name not in (LINK, BODY)
    )
    for name, layout in _LAYOUTS.items()
}
ALIASES = {
    f"{group}_metadata.{name}": p4.Field(p4.STANDARD_METADATA, name)
    for group, names in (("queueing", _QUEUEING), ("intrinsic", _INTRINSIC))
    for name in names
}
_MOST_ROWS = 1 << 14
_IS_FROM_CPU = p4.op("==", p4.INGRESS_PORT, CPU_PORT)
_TO_CPU = p4.Assign(p4.EGRESS_SPEC, p4.Const(CPU_PORT))


def _of_entry(name: str) -> p4.Expression:
    position = PORTS + NUMBER_BITS * (EntryWord._fields.index(name) - 1)
    return p4.op("&", p4.op(">>", _ENTRY, position), (1 << NUMBER_BITS) - 1)


IN_PORT = _of_entry("in_port")
_STAMPED = p4.op("?", REVISION, REVISION, _of_entry("stamp"))
RESUBMIT = f"{ADDED_PREFIX}resubmit"
RESUBMITTED_FIELDS = _ENTRY, _ADMITTED, _SLOT, ALIASES[p4.ARRIVAL_TIME]
"""A `p4.Program` cannot resubmit. So `Linked.dump` adds that to the action `RESUBMIT`, with these fields."""


def arrays(memory_words: int) -> dict[str, p4.Array]:
    words = p4.Array(memory.ARRAY, "register", memory_words, memory.WORD_BITS)
    return {array.name: array for array in (_ENTRIES, _SERIALS, words)}


def hidden(name: str) -> str:
    """Name a node so that the P4Info leaves it out."""
    return f"{ADDED_PREFIX}{name}"


def step(name: str, body: Iterable[p4.Statement], following: str | None) -> p4.Table:
    action = p4.Action(name, body=tuple(body))
    return p4.Table(name, (), (action,), p4.Call(name), following, max_size=1, const_default=True)


def parser_states(first_states: Mapping[int, str]) -> list[p4.ParserState]:
    """The first is the start, which leads a resubmitted packet to the first state of its slot."""
    body, anything = p4.ParserState("body", (p4.Extract(BODY),)), p4.Masked(0, 0)
    cases = (
        *(p4.Case((_exactly(slot, 16), anything), state) for slot, state in first_states.items()),
        *(
            p4.Case((anything, _exactly(each, 8)), body.name)
            for each in (SwitchOrder.SET, SwitchOrder.OPEN, SwitchOrder.WRITE)
        ),
    )
    steps = p4.Extract(LINK), p4.Assign(LENGTH, p4.op("-", p4.PACKET_LENGTH, HEADER_BYTES))
    return [p4.ParserState("start", steps, (_SLOT, _ORDER), cases), body]


def ingress(segments: Mapping[int, p4.ControlFlow]) -> p4.ControlFlow:
    """Each of the `segments`, which are by slot, must lead to `AFTER_INGRESS`."""
    first, dispatch = _dispatch("ingress", segments, AFTER_INGRESS)
    stamping = p4.Assign(REVISION, _STAMPED), p4.Assign(REPLICA, _of_entry("replica"))
    stamp, drop = step(hidden("stamp"), stamping, first), _dropping("drop_in_ingress")
    is_dropped = p4.Conditional(AFTER_INGRESS, p4.op("==", OUT_PORT, p4.DROP_PORT), drop.name, DEPART)
    admission = _admission()
    start = p4.Conditional("is_resubmitted", _SLOT, stamp.name, admission[0].name)
    return _pipeline(start, *admission, stamp, *dispatch, is_dropped, drop, _depart())


def egress(segments: Mapping[int, p4.ControlFlow]) -> p4.ControlFlow:
    """Each of the `segments`, which are by slot, must lead to `AFTER_EGRESS`."""
    first, dispatch = _dispatch("egress", segments, AFTER_EGRESS)
    drop, leave = _dropping("drop_in_egress"), step(hidden("leave"), COUNTS.add(_SENT), None)
    is_dropped = p4.Conditional(AFTER_EGRESS, DROPPED, drop.name, leave.name)
    flushed = step(hidden("flushed"), [*FLUSHED.write(p4.EGRESS_PORT, _NOTE), p4.Drop()], None)
    is_flush = p4.Conditional("is_flush", p4.op("==", _ORDER, SwitchOrder.FLUSH.value), flushed.name, None)
    start = p4.Conditional("was_admitted", _ADMITTED, first, is_flush.name)
    return _pipeline(start, is_flush, flushed, *dispatch, is_dropped, drop, leave)


def _admission() -> list[p4.Node]:
    """Return the nodes of a frame's first pass, the start first."""
    is_listed = p4.op("&", p4.op(">>", _ENTRY, p4.INGRESS_PORT), p4.op("<", p4.INGRESS_PORT, PORTS))
    admits = _all(
        p4.op("==", _KIND, FrameKind.DATA.value),
        p4.op("==", _GENERATION, _of_entry("generation")),
        p4.op("or", _IS_FROM_CPU, is_listed),
        p4.op(">=", _STAMPED, _of_entry("floor")),
    )
    is_tasukis = _all(
        p4.op("==", _NOTE, ETHER_TYPE), p4.op("==", _ORDER, SwitchOrder.NONE.value), p4.op("<=", _TAG, TAGS)
    )
    count = p4.Action(COUNT, (p4.Parameter("cell", NUMBER_BITS),), tuple(COUNTS.add(p4.Param(0))))
    numbering = (
        p4.ReadRegister(_NOTE, _SERIALS.name, _TAG),
        p4.Assign(_NOTE, p4.op("+", _NOTE, 1)),
        p4.WriteRegister(_SERIALS.name, _TAG, _NOTE),
    )
    handing_over = (
        p4.If(p4.op("==", _KIND, FrameKind.DATA.value), numbering),
        p4.Assign(_PORT, p4.INGRESS_PORT),
        p4.Assign(_ORDER, p4.Const(SwitchOrder.UNRUN.value)),
        _TO_CPU,
    )
    looking_up = p4.ReadRegister(_ENTRY, _ENTRIES.name, _TAG), p4.Assign(_ADMITTED, admits)
    stray, unrun = step(hidden("stray"), [p4.Drop()], None), step(hidden("unrun"), handing_over, None)
    admit, orders = step(hidden("admit"), looking_up, "is_admitted"), _orders()
    return [
        p4.Conditional("is_tasukis", _all(p4.valid(LINK), is_tasukis), admit.name, "is_an_order"),
        p4.Conditional("is_an_order", _IS_FROM_CPU, orders.name, stray.name),
        orders,
        admit,
        p4.Conditional("is_admitted", _ADMITTED, ARRIVE, "is_from_a_link"),
        p4.Conditional("is_from_a_link", p4.op("<", p4.INGRESS_PORT, PORTS), unrun.name, stray.name),
        unrun,
        stray,
        _table(ARRIVE, (_TAG, p4.INGRESS_PORT), [p4.Action("pass"), count], "runs_a_segment"),
        p4.Conditional("runs_a_segment", _of_entry("slot"), RESUBMIT, DEPART),
        step(RESUBMIT, [p4.Assign(_SLOT, _of_entry("slot"))], None),
    ]


def _orders() -> p4.Table:
    out = p4.Assign(p4.EGRESS_SPEC, _PORT)
    fetching = p4.ReadRegister(_ENTRY, _ENTRIES.name, _TAG), p4.ReadRegister(NUMBER, _SERIALS.name, _TAG)
    narrowed = p4.op("&", _BODY, p4.op("|", _ENTRY, (1 << _ENTRY_BITS) - (1 << PORTS)))
    opened = p4.op("?", p4.op("==", NUMBER, _NOTE), _BODY, narrowed)
    bodies: dict[SwitchOrder, tuple[p4.Statement, ...]] = {
        SwitchOrder.SEND: (out, p4.Assign(_PORT, p4.Const(LOCAL_UNICAST)), p4.Assign(_ORDER, p4.Const(0))),
        SwitchOrder.SET: (*fetching, p4.WriteRegister(_ENTRIES.name, _TAG, narrowed), p4.Drop()),
        SwitchOrder.OPEN: (*fetching, p4.WriteRegister(_ENTRIES.name, _TAG, opened), p4.Drop()),
        SwitchOrder.READ: (p4.SetValid(BODY), p4.ReadRegister(_BODY, memory.ARRAY, REVISION), _TO_CPU),
        SwitchOrder.WRITE: (p4.WriteRegister(memory.ARRAY, REVISION, _BODY), p4.Drop()),
        SwitchOrder.FLUSH: (out,),
    }
    actions = [p4.Action(hidden(order.name.lower()), body=body) for order, body in bodies.items()]
    rows = (
        p4.Entry((_exactly(order, 8),), (p4.Call(each.name),))
        for order, each in zip(bodies, actions, strict=True)
    )
    ignore = p4.Action(hidden("ignore"), body=(p4.Drop(),))
    keys = (p4.Key(_ORDER.name, _ORDER, "exact"),)
    return p4.Table(
        hidden("orders"),
        keys,
        (ignore, *actions),
        p4.Call(ignore.name),
        None,
        const_default=True,
        const_entries=tuple(rows),
    )


def _depart() -> p4.Table:
    """`go` is given the port, the next tag, and the cell of `COUNTS` for the packets that leave."""
    fields = {
        p4.EGRESS_SPEC: p4.Parameter("port", PORT_BITS),
        _TAG: p4.Parameter("tag", FIELD_BITS["tag"]),
        _SENT: p4.Parameter("cell", NUMBER_BITS),
    }
    setting = (p4.Assign(field, p4.Param(position)) for position, field in enumerate(fields))
    noting = p4.Assign(_ORDER, p4.Const(SwitchOrder.RAN.value)), p4.Assign(_NOTE, OUT_PORT)
    ran = p4.Action("to_agent", body=(*noting, p4.Assign(_SENT, p4.Const(COUNTS.size)), _TO_CPU))
    return _table(
        DEPART, (_TAG, OUT_PORT), [ran, p4.Action(GO, tuple(fields.values()), tuple(setting))], None
    )


def _dropping(name: str) -> p4.Table:
    return step(hidden(name), [*COUNTS.add(_of_entry("drops")), p4.Drop()], None)


def _dispatch(
    gress: str, segments: Mapping[int, p4.ControlFlow], otherwise: str
) -> tuple[str, list[p4.Node]]:
    """Return the nodes that run the packet's slot, and the first of them."""
    first, nodes = otherwise, list[p4.Node]()
    for slot, pipeline in reversed(list(segments.items())):
        test = p4.Conditional(f"{gress}_slot_{slot}", runs(slot), pipeline.start, first)
        first, nodes = test.name, [test, *pipeline.nodes.values(), *nodes]
    return first, nodes


def runs(slot: int) -> p4.Expression:
    return p4.op("==", _SLOT, slot)


def _all(first: p4.Expression, *others: p4.Expression) -> p4.Expression:
    return p4.op("and", first, _all(*others)) if others else first


def _exactly(value: int, bits: int) -> p4.Masked:
    return p4.Masked(int(value), (1 << bits) - 1)


def _table(
    name: str, fields: Sequence[p4.Field], actions: Sequence[p4.Action], following: str | None
) -> p4.Table:
    """The first action is the default."""
    keys = tuple(p4.Key(field.name, field, "exact") for field in fields)
    return p4.Table(
        name, keys, tuple(actions), p4.Call(actions[0].name), following, _MOST_ROWS, const_default=True
    )


def _pipeline(*nodes: p4.Node) -> p4.ControlFlow:
    return p4.ControlFlow(nodes[0].name, {node.name: node for node in nodes})
