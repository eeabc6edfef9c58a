"""The packets of the tangled and the planted programs: IPv4 and UDP, and then a record that they rewrite."""

from collections.abc import Mapping, Sequence
from random import Random

from tasuki import p4
from tasuki.fabric import Service
from tasuki.p4 import Field
from tasuki.workload.programs import ExpectedFlow, headers
from tasuki.workload.programs.headers import LAYOUTS, pack
from tasuki.workload.vectors import Packet

RECORD_LAYOUT = {"count": 32, **{f"word{i}": 16 for i in range(10)}, **{f"long{i}": 32 for i in range(3)}}
WIRE: Mapping[str, Mapping[str, int]] = {
    **{name: LAYOUTS[name] for name in ("ethernet", "ipv4", "udp")},
    "record": RECORD_LAYOUT,
}
"""In wire order."""
COUNT_AT = 42
"""The offset of `record.count` in a frame."""

_FLOWS_PER_PAIR = 8
_FIRST_SOURCE_PORT = 0xC000
_PAYLOAD = bytes(16)
_HOSTS = (0x0105, 0x0117, 0x2209, 0x4003)


def draw_record_flows(service: Service, random: Random) -> list[ExpectedFlow]:
    """Some flows for each pair in the demand. Their source ports differ in the low `FLOW_BITS`."""
    pairs = [demand for demand in service.demand for _ in range(_FLOWS_PER_PAIR)]
    numbers = random.sample(range(1 << headers.FLOW_BITS), len(pairs))
    flows = []
    for number, demand in zip(numbers, pairs, strict=True):
        words = {name: random.getrandbits(bits) for name, bits in RECORD_LAYOUT.items()}
        body = pack(RECORD_LAYOUT, **words) + _PAYLOAD
        ports = {"src": _FIRST_SOURCE_PORT + number, "dst": random.choice((53, 443, 4791, 8080))}
        body = pack(WIRE["udp"], length=8 + len(body), **ports) + body
        network = pack(
            WIRE["ipv4"],
            version=4,
            ihl=5,
            dscp=random.choice((0, 10, 46)),
            length=headers.IPV4_BYTES + len(body),
            ttl=64,
            protocol=headers.PROTO_UDP,
            src=headers.address("ipv4", demand.from_port, random.choice(_HOSTS)),
            dst=headers.address("ipv4", demand.to_port, random.choice(_HOSTS)),
        )
        link = pack(WIRE["ethernet"], dst=2 << 40, src=2 << 40 | demand.from_port, type=headers.TYPE_IPV4)
        flows.append(ExpectedFlow(Packet(demand.from_port, link + network + body), demand.to_port))
    return flows


def table(name: str, keys: Mapping[Field, p4.MatchKind], actions: Sequence[p4.Action], size: int) -> p4.Table:
    """A table whose last action is the default one, with arguments of 0."""
    named = tuple(p4.Key(str(field), field, kind) for field, kind in keys.items())
    default = p4.Call(actions[-1].name, (0,) * len(actions[-1].parameters))
    return p4.Table(name, named, tuple(actions), default, None, max_size=size)


def routes() -> p4.Table:
    """Sends a packet to the port of its destination's site."""
    send = p4.Action("send", (p4.Parameter("port", 9),), (p4.Assign(p4.EGRESS_SPEC, p4.Param(0)),))
    return table("routes", {Field("ipv4", "dst"): "lpm"}, [send, p4.Action("drop", (), (p4.Drop(),))], 512)
