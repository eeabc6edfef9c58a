"""A packet for each flow: IPv4, IPv6 and IP in IP, tagged or not. Transport checksums are left at 0."""

from collections.abc import Mapping, Sequence
from random import Random
from typing import NamedTuple

from tasuki.fabric import Service
from tasuki.p4 import Field
from tasuki.workload.programs import headers
from tasuki.workload.vectors import Packet

_PAYLOAD = bytes(24)
_FLOWS_PER_PAIR = 8
_FIRST_SOURCE_PORT = 0xC000

_Domains = Mapping[Field, Sequence[int]]


class ExpectedFlow(NamedTuple):
    """A packet, and the port by which its demand says that it leaves."""

    packet: Packet
    to_port: int


def draw_packets(service: Service, random: Random) -> list[Packet]:
    return [flow.packet for flow in draw_flows(service, random)]


def draw_flows(service: Service, random: Random, per_pair: int = _FLOWS_PER_PAIR) -> list[ExpectedFlow]:
    """Some flows for each pair in the demand, and one more for a port that access lists block."""
    domains = headers.header_domains(tuple(port.port for port in service.ports))
    flows = [
        (demand.from_port, demand.to_port, random.choice(domains[headers.L4_DST]))
        for demand in service.demand
        for _ in range(per_pair)
    ]
    flows.append((*flows[0][:2], headers.BLOCKED_PORT))
    numbers = random.sample(range(1 << headers.FLOW_BITS), len(flows))
    drawn = []
    for number, (source, target, service_port) in zip(numbers, flows, strict=True):
        protocol, body = _transport(_FIRST_SOURCE_PORT + number, service_port, domains, random)
        drawn.append(
            ExpectedFlow(Packet(source, _frame(source, target, protocol, body, domains, random)), target)
        )
    return drawn


def _transport(source: int, target: int, domains: _Domains, random: Random) -> tuple[int, bytes]:
    if random.random() < 0.6:
        flags = random.choice(domains[Field("tcp", "flags")])
        return headers.PROTO_TCP, _header("tcp", src=source, dst=target, offset=0x50, flags=flags) + _PAYLOAD
    return headers.PROTO_UDP, _header("udp", src=source, dst=target, length=8 + len(_PAYLOAD)) + _PAYLOAD


def _frame(source: int, target: int, protocol: int, body: bytes, domains: _Domains, random: Random) -> bytes:
    version = "ipv6" if random.random() < 0.3 else "ipv4"

    def host_at(site: int) -> int:
        prefix = headers.site_prefix(version, site)
        return random.choice([host for host in domains[Field(version, "src")] if prefix.matches(host)])

    dscp = random.choice(domains[Field(version, "dscp")])
    common = {"src": host_at(source), "dst": host_at(target), "ttl": 64, "dscp": dscp}
    if version == "ipv6":
        kind = headers.TYPE_IPV6
        body = _header("ipv6", version=6, length=len(body), protocol=protocol, **common) + body
    else:
        kind = headers.TYPE_IPV4
        for inside in [protocol, headers.PROTO_IPV4] if random.random() < 0.25 else [protocol]:
            length = headers.IPV4_BYTES + len(body)
            body = _header("ipv4", version=4, ihl=5, length=length, protocol=inside, **common) + body
    if random.random() < 0.4:
        tag = _header("vlan", vid=random.choice(domains[Field("vlan", "vid")]), type=kind)
        kind, body = headers.TYPE_VLAN, tag + body
    return _header("ethernet", dst=0x020000000001, src=0x020000000100 + source, type=kind) + body


def _header(name: str, **values: int) -> bytes:
    return headers.pack(headers.LAYOUTS[name], **values)
