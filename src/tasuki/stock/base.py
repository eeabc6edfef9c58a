"""The part of a linked program that belongs to no tenant.

    ingress   arrive ─▶ links ─▶ the slot's ingress ─▶ depart
    egress    the slot's egress ─▶ leave

`arrive` has a row for each edge of a route that ends here. It matches the slot and the port that the sender
named, so no frame runs the tables of a tenant whose route it is not on. `links` gives the bitmap of live
ports. `depart` picks the next edge by that bitmap and by `OUT_PORT`, the port that the segment chose, which
is `DROP_PORT` if its ingress dropped the packet. `leave` only counts. Every row of the four has a counter.
"""

from collections.abc import Iterable, Mapping, Sequence

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.stock.frame import ETHER_TYPE, FIELD_BITS, Kind

CPU_PORT = 510
ARRIVE, LINKS, DEPART, LEAVE = "arrive", "links", "depart", "leave"
STRAYS = p4.Array("strays", "counter", 1)

LINK, _NOTES = "link", "base"
SLOT, OUT_PORT, DROPPED, EXITED, _LIVE = (
    p4.Field(_NOTES, name) for name in ("slot", "out_port", "dropped", "exited", "live")
)
GENERATION, TAG, NAMED_SLOT, NAMED_PORT, _KIND, _ETHER_TYPE = (
    p4.Field(LINK, name) for name in ("generation", "tag", "slot", "port", "kind", "ether_type")
)

PORT_BITS, _LIVE_BITS, _MOST_ROWS = 9, 64, 1 << 16
_QUEUEING = {"enq_timestamp": 32, "enq_qdepth": 19, "deq_timedelta": 32, "deq_qdepth": 19, "qid": 5}
_INTRINSIC = {
    "ingress_global_timestamp": 48, "egress_global_timestamp": 48, "mcast_grp": 16, "egress_rid": 16,
    "priority": 3,
}  # fmt: skip
_STANDARD = {
    "ingress_port": PORT_BITS, "egress_spec": PORT_BITS, "egress_port": PORT_BITS, "instance_type": 32,
    "packet_length": 32, "checksum_error": 1, "parser_error": 32, **_QUEUEING, **_INTRINSIC,
}  # fmt: skip
_NOTED = {
    SLOT.name: FIELD_BITS["slot"], OUT_PORT.name: PORT_BITS, DROPPED.name: 1, EXITED.name: 1,
    _LIVE.name: _LIVE_BITS,
}  # fmt: skip

HEADERS = {
    name: p4.Header(name, {field: p4.FieldType(bits) for field, bits in layout.items()}, name != LINK)
    for name, layout in ((p4.STANDARD_METADATA, _STANDARD), (LINK, FIELD_BITS), (_NOTES, _NOTED))
}
ALIASES = {
    f"{group}_metadata.{name}": p4.Field(p4.STANDARD_METADATA, name)
    for group, names in (("queueing", _QUEUEING), ("intrinsic", _INTRINSIC))
    for name in names
}

_STRAY = p4.Action("stray", body=(p4.Count(STRAYS.name, p4.Const(0)), p4.Drop()))
_IS_DATA = p4.op("==", _KIND, Kind.DATA.value)


def hidden(name: str) -> str:
    """Name a node so that the P4Info leaves it out."""
    return f"{ADDED_PREFIX}{name}"


def step(name: str, body: Iterable[p4.Statement], following: str | None) -> p4.Table:
    action = p4.Action(name, body=tuple(body))
    return p4.Table(name, (), (action,), p4.Call(name), following, max_size=1, const_default=True)


def start_state(first_states: Mapping[int, str]) -> p4.ParserState:
    """Read the link header, and go on to the first state of the slot that it names."""
    keys = _ETHER_TYPE, _KIND, NAMED_SLOT
    masks = [(1 << FIELD_BITS[key.name]) - 1 for key in keys]
    cases = (
        p4.Case(tuple(map(p4.Masked, (ETHER_TYPE, Kind.DATA.value, slot), masks)), state)
        for slot, state in first_states.items()
    )
    return p4.ParserState("start", (p4.Extract(LINK),), keys, tuple(cases))


def ingress(segments: Mapping[int, p4.Pipeline]) -> p4.Pipeline:
    """Each of the `segments`, which are by slot, must lead to `DEPART`."""
    first, dispatch = _dispatch("ingress", segments, DEPART)
    foreign = step(hidden("foreign"), _STRAY.body, None)
    inject = step(hidden("inject"), [p4.Assign(p4.EGRESS_SPEC, NAMED_PORT)], None)
    to_cpu = p4.Assign(NAMED_PORT, p4.INGRESS_PORT), p4.Assign(p4.EGRESS_SPEC, p4.Const(CPU_PORT))
    punt = step(hidden("punt"), to_cpu, None)
    from_cpu = p4.Conditional("is_from_cpu", p4.op("==", p4.INGRESS_PORT, CPU_PORT), inject.name, punt.name)
    is_data = p4.Conditional("is_data", _IS_DATA, ARRIVE, from_cpu.name)
    has_header = p4.op("and", p4.valid(LINK), p4.op("==", _ETHER_TYPE, ETHER_TYPE))
    start = p4.Conditional("has_link_header", has_header, is_data.name, foreign.name)
    own = start, foreign, is_data, from_cpu, inject, punt, _arrive(), _links(first)
    return _pipeline(*own, *dispatch, _depart())


def egress(segments: Mapping[int, p4.Pipeline]) -> p4.Pipeline:
    """Each of the `segments`, which are by slot, must lead to `LEAVE`."""
    first, dispatch = _dispatch("egress", segments, LEAVE)
    drop = step(hidden("drop_in_egress"), [p4.Drop()], None)
    is_dropped = p4.Conditional("is_dropped", DROPPED, drop.name, None)
    keys = _keys("exact", p4.EGRESS_PORT, GENERATION, TAG, DROPPED)
    leave = _table(LEAVE, keys, [p4.Action("pass")], is_dropped.name)
    return _pipeline(p4.Conditional("leaves_data", _IS_DATA, first, None), *dispatch, leave, is_dropped, drop)


def _arrive() -> p4.Table:
    keys = _keys("exact", p4.INGRESS_PORT, GENERATION, TAG, NAMED_SLOT, NAMED_PORT)
    accept = p4.Action("accept")
    return _table(ARRIVE, keys, [_STRAY, accept], p4.ByAction(((_STRAY.name, None), (accept.name, LINKS))))


def _links(following: str) -> p4.Table:
    """One row moves a generation's routes to their backups, and the default action moves everyone's."""
    set_live = _setting("set_live", {_LIVE: p4.Parameter("live", _LIVE_BITS)})
    all_live = p4.Call(set_live.name, ((1 << _LIVE_BITS) - 1,))
    keys = _keys("exact", GENERATION)
    return p4.Table(LINKS, keys, (set_live,), all_live, following, _MOST_ROWS, direct_counter="links.packets")


def _depart() -> p4.Table:
    named = {
        field: p4.Parameter(field.name, FIELD_BITS[field.name]) for field in (TAG, NAMED_SLOT, NAMED_PORT)
    }
    go = _setting("go", {p4.EGRESS_SPEC: p4.Parameter("out", PORT_BITS), **named})
    keys = _keys("exact", GENERATION, TAG) + _keys("ternary", OUT_PORT, _LIVE)
    return _table(DEPART, keys, [p4.Action("discard", body=(p4.Drop(),)), go], None)


def _dispatch(gress: str, segments: Mapping[int, p4.Pipeline], otherwise: str) -> tuple[str, list[p4.Node]]:
    """Return the nodes that run the packet's slot, and the first of them."""
    first, nodes = otherwise, list[p4.Node]()
    for slot, pipeline in reversed(list(segments.items())):
        test = p4.Conditional(f"{gress}_slot_{slot}", p4.op("==", SLOT, slot), pipeline.start, first)
        first, nodes = test.name, [test, *pipeline.nodes.values(), *nodes]
    return first, nodes


def _setting(name: str, fields: Mapping[p4.Field, p4.Parameter]) -> p4.Action:
    body = (p4.Assign(field, p4.Param(position)) for position, field in enumerate(fields))
    return p4.Action(name, tuple(fields.values()), tuple(body))


def _keys(kind: p4.MatchKind, *fields: p4.Field) -> tuple[p4.Key, ...]:
    return tuple(p4.Key(field.name, field, kind) for field in fields)


def _table(
    name: str, keys: tuple[p4.Key, ...], actions: Sequence[p4.Action], following: str | p4.ByAction | None
) -> p4.Table:
    """The first action is the default."""
    default, counter = p4.Call(actions[0].name), f"{name}.packets"
    return p4.Table(
        name, keys, tuple(actions), default, following, _MOST_ROWS, const_default=True, direct_counter=counter
    )


def _pipeline(*nodes: p4.Node) -> p4.Pipeline:
    return p4.Pipeline(nodes[0].name, {node.name: node for node in nodes})
