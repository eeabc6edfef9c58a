"""The headers that every drawn program parses, and the values that its packets have in them."""

from collections.abc import Mapping

from tasuki import p4
from tasuki.p4 import Field

TYPE_IPV4, TYPE_IPV6, TYPE_VLAN = 0x0800, 0x86DD, 0x8100
PROTO_IPV4, PROTO_TCP, PROTO_UDP = 4, 6, 17
IPV4_BYTES = 20
BLOCKED_PORT = 23
FLOW_BITS = 12
"""The low bits of a source port, which differ between any two flows of a program."""

META = "meta"
L4_SRC, L4_DST, PROTOCOL = (Field(META, name) for name in ("l4_src", "l4_dst", "protocol"))
PARSED_BITS = {L4_SRC.name: 16, L4_DST.name: 16, PROTOCOL.name: 8}
SRC_MAC, DST_MAC, ETHER_TYPE = (Field("ethernet", name) for name in ("src", "dst", "type"))

_IPV4 = {
    "version": 4, "ihl": 4, "dscp": 6, "ecn": 2, "length": 16, "id": 16, "flags": 3, "offset": 13,
    "ttl": 8, "protocol": 8, "checksum": 16, "src": 32, "dst": 32,
}  # fmt: skip
LAYOUTS: Mapping[str, Mapping[str, int]] = {
    "ethernet": {"dst": 48, "src": 48, "type": 16},
    "vlan": {"pcp": 3, "dei": 1, "vid": 12, "type": 16},
    "ipv4": _IPV4,
    "inner_ipv4": _IPV4,
    "ipv6": {
        "version": 4, "dscp": 6, "ecn": 2, "label": 20, "length": 16, "protocol": 8, "ttl": 8,
        "src": 128, "dst": 128,
    },
    "tcp": {"src": 16, "dst": 16, "seq": 32, "ack": 32, "offset": 8, "flags": 8, "window": 16, "rest": 32},
    "udp": {"src": 16, "dst": 16, "length": 16, "checksum": 16},
}  # fmt: skip
"""In wire order."""

_STANDARD = {
    "ingress_port": 9, "egress_spec": 9, "egress_port": 9, "instance_type": 32, "packet_length": 32,
    "mcast_grp": 16, "checksum_error": 1, "parser_error": 32,
}  # fmt: skip


def address(version: str, site: int, host: int = 0) -> int:
    """Each port is a site, with 10.SITE.0.0/16 and 2001:db8:SITE::/48."""
    if version == "ipv4":
        return 10 << 24 | site << 16 | host
    return 0x20010DB8 << 96 | site << 80 | host


def site_prefix(version: str, site: int) -> p4.Masked:
    return p4.Masked(address(version, site), 0xFFFF << 16 if version == "ipv4" else (1 << 48) - 1 << 80)


def header_domains(ports: tuple[int, ...]) -> dict[Field, tuple[int, ...]]:
    domains = {
        p4.INGRESS_PORT: ports,
        L4_DST: (53, 80, 443, 4791, 8080),
        PROTOCOL: (PROTO_TCP, PROTO_UDP),
        Field("vlan", "vid"): (10, 20, 300),
        Field("tcp", "flags"): (0x02, 0x10, 0x18),
    }
    for version in ("ipv4", "ipv6"):
        hosts = tuple(address(version, site, host) for site in ports for host in (0x0105, 0x2209))
        domains |= {Field(version, "src"): hosts, Field(version, "dst"): hosts}
        domains[Field(version, "dscp")] = (0, 10, 26, 46)
    return domains


def pack(layout: Mapping[str, int], **values: int) -> bytes:
    """A header's bytes. The fields that are not given are 0."""
    packed = 0
    for field, bits in layout.items():
        packed = packed << bits | values.get(field, 0)
    return packed.to_bytes(sum(layout.values()) // 8)


def declare(
    metadata_bits: Mapping[str, int], wire: Mapping[str, Mapping[str, int]] = LAYOUTS
) -> dict[str, p4.Header]:
    layouts = {p4.STANDARD_METADATA: _STANDARD, META: metadata_bits, **wire}
    return {
        name: p4.Header(name, {f: p4.FieldType(bits) for f, bits in layout.items()}, name not in wire)
        for name, layout in layouts.items()
    }


def parser() -> p4.Parser:
    network = {TYPE_IPV4: "ipv4", TYPE_IPV6: "ipv6"}
    transport = {PROTO_TCP: "tcp", PROTO_UDP: "udp"}
    states = [
        state("ethernet", "type", {TYPE_VLAN: "vlan", **network}),
        state("vlan", "type", network),
        state("ipv4", "protocol", {PROTO_IPV4: "inner_ipv4", **transport}),
        state("inner_ipv4", "protocol", transport),
        state("ipv6", "protocol", transport),
    ]
    for protocol, name in transport.items():
        copies = {L4_SRC: Field(name, "src"), L4_DST: Field(name, "dst")}
        steps = [p4.Assign(PROTOCOL, p4.Const(protocol)), *(p4.Assign(*copy) for copy in copies.items())]
        states.append(p4.ParserState(name, (p4.Extract(name), *steps)))
    return p4.Parser("ethernet", {each.name: each for each in states})


def checksums() -> tuple[p4.Checksum, ...]:
    def of(header: str) -> p4.Checksum:
        summed = p4.Calculation("csum16", tuple(Field(header, name) for name in _IPV4 if name != "checksum"))
        return p4.Checksum(Field(header, "checksum"), summed, p4.valid(header), verify=False, update=True)

    return of("ipv4"), of("inner_ipv4")


def state(header: str, key: str, following: Mapping[int, str]) -> p4.ParserState:
    """A parser state that extracts a header, and goes on by one of its fields."""
    ones = (1 << LAYOUTS[header][key]) - 1
    cases = tuple(p4.Case((p4.Masked(value, ones),), name) for value, name in following.items())
    return p4.ParserState(header, (p4.Extract(header),), (Field(header, key),), cases)
