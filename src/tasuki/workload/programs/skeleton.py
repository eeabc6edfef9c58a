"""What every drawn program does, whatever its modules. Edits leave these tables alone.

The first table and the last each write the version into a byte of the source MAC address, so that a
packet which met two versions shows it. The other four bytes hold the flow's count.
"""

from dataclasses import replace

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, Param, op, valid
from tasuki.workload.programs import headers
from tasuki.workload.programs.control import AppliedRows, Block
from tasuki.workload.programs.draft import ProgramDraft
from tasuki.workload.programs.features import by_ip_version, denial
from tasuki.workload.programs.headers import ETHER_TYPE, SRC_MAC

COUNTER_AT = 8
_SIGN = "sign"
_MAC_ONES = (1 << 48) - 1
_TUNNEL_END = 0xC0000201


def intake(draft: ProgramDraft) -> Block:
    """Finds the context that modules read, and takes off the tag and the tunnel."""
    vrf, domain, label = draft.declare("vrf", 12), draft.declare("domain", 14), draft.declare("label", 8)
    draft.context += [vrf, domain, label]
    untag = (Assign(ETHER_TYPE, Field("vlan", "type")), p4.SetInvalid("vlan"))
    unwrap = (p4.CopyHeader("ipv4", "inner_ipv4"), p4.SetInvalid("inner_ipv4"))
    tagged = draft.table("vlans", {Field("vlan", "vid"): "exact"}, draft.setter("untag", domain, also=untag))
    tunnels = draft.table("tunnels", {Field("ipv4", "dst"): "lpm"}, draft.setter("unwrap", vrf, also=unwrap))
    return (
        _signature(draft, p4.INGRESS_PORT, shift=40),
        draft.table("ports", {p4.INGRESS_PORT: "exact"}, draft.setter("set_port", vrf, domain, label)),
        draft.branch(valid("vlan"), (tagged,)),
        draft.branch(valid("inner_ipv4"), (tunnels,)),
    )


def count_flows(draft: ProgramDraft) -> Block:
    cell, seen = draft.temporary(16), draft.temporary(32)
    flows = draft.array("flow_packets", "register", 1 << headers.FLOW_BITS, 32)
    body = (
        Assign(cell, op("&", headers.L4_SRC, (1 << headers.FLOW_BITS) - 1)),
        p4.ReadRegister(seen, flows, cell),
        Assign(seen, op("+", seen, 1)),
        p4.WriteRegister(flows, cell, seen),
    )
    return draft.step("count_flow", *body), draft.step("show_count", _set_mac_bits(seen, 0, 32))


def forward(draft: ProgramDraft) -> Block:
    """To the port of the destination's site, unless an access list has denied it."""
    next_hop = draft.declare("next_hop", 14)

    def routes(version: str) -> Block:
        ttl = Field(version, "ttl")
        via = draft.setter("via", next_hop, also=[Assign(ttl, op("-", ttl, 1))])
        table = draft.table(f"{version}_routes", {Field(version, "dst"): "lpm"}, via)
        return (_with_rows(table, {headers.site_prefix(version, port): port for port in draft.ports}),)

    draft.domains[next_hop] = draft.domains[p4.EGRESS_PORT] = draft.ports
    ports = draft.table("next_hops", {next_hop: "exact"}, draft.setter("set_port", p4.EGRESS_SPEC))
    ports = _with_rows(ports, {p4.Masked(port, (1 << 14) - 1): port for port in draft.ports})
    verdict = draft.branch(op("==", denial(draft), 1), (draft.step("drop", p4.Drop()),), (ports,))
    return by_ip_version(draft, routes), verdict


def dispatch(draft: ProgramDraft) -> Block:
    """Egress: puts some packets in a tunnel, and tags some."""
    length, vlan = Field("ipv4", "length"), Field("vlan", "vid")
    wrap = (
        p4.CopyHeader("inner_ipv4", "ipv4"),
        Assign(Field("ipv4", "protocol"), Const(headers.PROTO_IPV4)),
        Assign(Field("ipv4", "dst"), Const(_TUNNEL_END)),
        Assign(length, op("+", length, headers.IPV4_BYTES)),
    )
    wrapping = p4.Action(
        "wrap", (p4.Parameter("source", 32),), (*wrap, Assign(Field("ipv4", "src"), Param(0)))
    )
    tag = (
        p4.SetValid("vlan"),
        Assign(vlan, Param(0)),
        Assign(Field("vlan", "type"), ETHER_TYPE),
        Assign(ETHER_TYPE, Const(headers.TYPE_VLAN)),
    )
    tagging = p4.Action("tag", (p4.Parameter("vid", 12),), tag)
    tunnels = draft.table("wrap", {p4.EGRESS_PORT: "exact", draft.context[0]: "exact"}, wrapping)
    tags = draft.table("tag", {p4.EGRESS_PORT: "exact", draft.operand(): "exact"}, tagging)
    return (
        draft.branch(op("and", valid("ipv4"), op("not", valid("inner_ipv4"))), (tunnels,)),
        draft.branch(op("not", valid("vlan")), (tags,)),
        _signature(draft, p4.EGRESS_PORT, shift=32),
    )


def signed(step: AppliedRows, version: int) -> AppliedRows:
    """The same step, but that a signing table writes this version."""
    if step.table.actions[0].name != _SIGN:
        return step
    calls = (p4.Call(_SIGN, (version % 256,)),)
    return replace(step, rows=tuple(replace(row, calls=calls) for row in step.rows))


def _signature(draft: ProgramDraft, port: Field, *, shift: int) -> AppliedRows:
    sign = p4.Action(_SIGN, (p4.Parameter("version", 8),), (_set_mac_bits(Param(0), shift, 8),))
    table = draft.table("signature", {port: "exact"}, sign)
    return _with_rows(table, {p4.Masked(number, p4.DROP_PORT): 1 for number in draft.ports})


def _with_rows(step: AppliedRows, arguments: dict[p4.Masked, int]) -> AppliedRows:
    action = step.table.actions[0].name
    rows = (p4.Entry((match,), (p4.Call(action, (argument,)),)) for match, argument in arguments.items())
    return replace(step, rows=tuple(rows))


def _set_mac_bits(value: p4.Expression, shift: int, bits: int) -> Assign:
    """As p4c writes an assignment to a slice."""
    mask = (1 << bits) - 1 << shift
    return Assign(SRC_MAC, op("|", op("&", SRC_MAC, _MAC_ONES ^ mask), op("&", op("<<", value, shift), mask)))
