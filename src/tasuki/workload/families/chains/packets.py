"""The flows of a service chain: the usual mix, with some of it in VXLAN or under an MPLS label."""

from random import Random

from tasuki.fabric import Service
from tasuki.workload.programs import ExpectedFlow, draw_flows, headers
from tasuki.workload.programs.headers import LAYOUTS, pack
from tasuki.workload.vectors import Packet

_ADDRESSES_BYTES, _ETHERNET_BYTES, _UDP_BYTES = 12, 14, 8
_TYPE_MPLS, _PORT_VXLAN = 0x8847, 4789
_FLOWS = 60
_FIRST_SOURCE_PORT = 0x8000
_MPLS = {"label": 20, "tc": 3, "bottom": 1, "ttl": 8}
_VXLAN = {"flags": 8, "reserved": 24, "vni": 24, "spare": 8}


def draw_tunnelled_flows(service: Service, random: Random) -> list[ExpectedFlow]:
    flows = []
    for number, flow in enumerate(draw_flows(service, random, _FLOWS // len(service.demand))):
        port, frame = flow.packet
        is_tagged = int.from_bytes(frame[_ADDRESSES_BYTES:_ETHERNET_BYTES]) == headers.TYPE_VLAN
        chance = random.random()
        if not is_tagged and chance < 0.3:
            frame = _in_vxlan(flow, _FIRST_SOURCE_PORT + number, random)
        elif not is_tagged and chance < 0.45:
            label = pack(_MPLS, label=random.choice((100, 200)), bottom=1, ttl=64)
            frame = frame[:_ADDRESSES_BYTES] + _TYPE_MPLS.to_bytes(2) + label + frame[_ETHERNET_BYTES:]
        flows.append(ExpectedFlow(Packet(port, frame), flow.to_port))
    return flows


def _in_vxlan(flow: ExpectedFlow, source_port: int, random: Random) -> bytes:
    """Between the same two sites, so that it goes the same way whether or not the chain unwraps it."""
    port, frame = flow.packet
    body = pack(_VXLAN, flags=8, vni=random.choice((5001, 5002, 5003))) + frame
    body = pack(LAYOUTS["udp"], src=source_port, dst=_PORT_VXLAN, length=_UDP_BYTES + len(body)) + body
    ends = {"src": headers.address("ipv4", port, 1), "dst": headers.address("ipv4", flow.to_port, 1)}
    length = headers.IPV4_BYTES + len(body)
    outer = pack(LAYOUTS["ipv4"], version=4, ihl=5, length=length, ttl=64, protocol=headers.PROTO_UDP, **ends)
    return frame[:_ADDRESSES_BYTES] + headers.TYPE_IPV4.to_bytes(2) + outer + body
