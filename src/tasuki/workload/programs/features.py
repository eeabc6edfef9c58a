"""The things that tenants' programs do, each a few tables. A feature reads before it declares results."""

from collections.abc import Callable, Sequence
from dataclasses import replace

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, Param, op, valid
from tasuki.workload.programs import headers
from tasuki.workload.programs.control import AppliedRows, Block, Branch
from tasuki.workload.programs.draft import Keys, ProgramDraft
from tasuki.workload.programs.headers import L4_DST, L4_SRC, PROTOCOL

Feature = Callable[[ProgramDraft], Block]

_INDEX_BITS = 10
_FLOW = (
    *(Field(version, end) for version in ("ipv4", "ipv6") for end in ("src", "dst")),
    PROTOCOL,
    L4_SRC,
    L4_DST,
)


def by_ip_version(draft: ProgramDraft, build: Callable[[str], Block]) -> Branch:
    return draft.branch(valid("ipv4"), build("ipv4"), (draft.branch(valid("ipv6"), build("ipv6")),))


def denial(draft: ProgramDraft) -> Field:
    """The flag that any access list may set, and that forwarding acts on."""
    return draft.declare("deny", 1)


def translate(draft: ProgramDraft) -> Block:
    """One identifier into others, as from a VLAN to its bridge domain's properties."""
    keys: Keys = {draft.operand(): "exact" for _ in range(draft.random.randint(1, 2))}
    results = [draft.result("property") for _ in range(draft.random.randint(1, 2))]
    return (draft.table("mapping", keys, draft.setter("set_properties", *results)),)


def classify(draft: ProgramDraft) -> Block:
    """By the packet's own fields alone."""
    label = draft.result("class")

    def classifier(version: str) -> Block:
        choices = [Field(version, "src"), Field(version, "dscp"), PROTOCOL, L4_DST, Field("tcp", "flags")]
        keys: Keys = {f: "range" if f == L4_DST else "ternary" for f in draft.random.sample(choices, 2)}
        return (draft.table(f"{version}_classifier", keys, draft.setter("set_class", label)),)

    return (by_ip_version(draft, classifier),)


def look_up(draft: ProgramDraft) -> Block:
    """A table of hosts, and on a miss one of prefixes."""
    scope, end = draft.operand(), draft.random.choice(("src", "dst"))
    found = draft.setter("found", draft.result("index"))

    def hosts_then_prefixes(version: str) -> Block:
        address = Field(version, end)
        prefixes = draft.table(f"{version}_prefixes", {scope: "exact", address: "lpm"}, found)
        return (draft.table(f"{version}_hosts", {scope: "exact", address: "exact"}, found, miss=(prefixes,)),)

    return (by_ip_version(draft, hosts_then_prefixes),)


def balance(draft: ProgramDraft) -> Block:
    """Picks a member outright, or a group and then a member by the flow's hash."""
    service, group = draft.operand(), draft.declare(draft.name("group"), 10)
    member = draft.setter("set_member", draft.result("member"))
    flow = p4.Calculation(draft.random.choice(("crc16", "crc32")), _FLOW)
    if draft.chance(0.5):
        # Groups have one member, since only such groups can be given to simple_switch without a controller.
        members = draft.table("members", {group: "exact"}, member)
        choice: Block = (replace(members, table=replace(members.table, selector=flow)),)
    else:
        bucket = draft.temporary(2)
        choice = (
            draft.step("hash_flow", p4.Hash(bucket, Const(0), flow, Const(4))),
            draft.table("buckets", {group: "exact", bucket: "exact"}, member),
        )
    keys: Keys = {service: "exact", PROTOCOL: "exact"}
    return (draft.table("services", keys, member, draft.setter("set_group", group), set_group=choice),)


def filter_access(draft: ProgramDraft) -> Block:
    """Wide ternary rules that deny, at once or by a flag, or else choose a counter."""
    label, rule = draft.operand(), draft.declare(draft.name("rule"), _INDEX_BITS)
    at_once = draft.chance(0.3)
    deny = p4.Action("deny", (), (p4.Drop(), p4.Exit()) if at_once else (Assign(denial(draft), Const(1)),))
    permit = draft.setter("permit", rule, draft.result("verdict", 2))

    def rules(version: str) -> Block:
        wild = (label, Field(version, "src"), Field(version, "dst"), PROTOCOL, L4_DST)
        drawn = draft.table(f"{version}_acl", dict.fromkeys(wild, "ternary"), permit, deny)
        match = (*[p4.Masked(0, 0)] * (len(wild) - 1), p4.Masked(headers.BLOCKED_PORT, 0xFFFF))
        return (replace(drawn, rows=(*drawn.rows, p4.Entry(match, (p4.Call(deny.name),), 100))),)

    counter = draft.array("acl_stats", "counter", 1 << _INDEX_BITS)
    return by_ip_version(draft, rules), draft.step("count_rule", p4.Count(counter, rule))


def police(draft: ProgramDraft) -> Block:
    flow, colour = draft.operand(), draft.temporary(2)
    meter = p4.Meter(colour, draft.array("policer", "meter", 1 << _INDEX_BITS), Param(0))
    measure = p4.Action("measure", (p4.Parameter("index", _INDEX_BITS),), (meter,))
    treat = draft.setter("set_queue", draft.result("queue", 3))
    treatment = draft.table("treatment", {colour: "ternary", flow: "exact"}, treat)
    return (draft.table("policers", {flow: "exact"}, measure, hit=(treatment,)),)


def account(draft: ProgramDraft) -> Block:
    """Counts, and computes nothing."""
    count = p4.Count(draft.array("usage", "counter", 1 << _INDEX_BITS), Param(0))
    bill = p4.Action("bill", (p4.Parameter("account", _INDEX_BITS),), (count,))
    return (draft.table("accounts", {draft.operand(): "exact", p4.INGRESS_PORT: "exact"}, bill),)


def compute(draft: ProgramDraft) -> Block:
    """Sums and comparisons through a temporary, the way that p4c writes a long expression."""
    left, right, total = draft.operand(), draft.operand(), draft.temporary(32)
    level = draft.result("level", 2)
    clamp = p4.If(op(">", total, draft.random.getrandbits(8)), (Assign(total, op(">>", total, 1)),))
    return (
        draft.step("add", Assign(total, op("+", left, right)), clamp),
        draft.step("quantise", Assign(level, op("&", total, 3))),
    )


def rewrite_source(draft: ProgramDraft) -> Block:
    """Source NAT. It changes a field that later tables match on."""
    source = Field("ipv4", "src")
    table = draft.table("nat", {draft.operand(): "exact", source: "lpm"}, draft.setter("set_source", source))
    return (draft.branch(valid("ipv4"), (table,)),)


def sketch(draft: ProgramDraft) -> Block:
    """A count-min sketch. Its estimate only picks a counter, so that outputs do not depend on history."""
    size, estimate = 1024 << draft.random.randrange(4), draft.declare("estimate", 32)
    steps = [draft.step("reset_estimate", Assign(estimate, Const((1 << 32) - 1)))]
    for salt in range(draft.random.randint(2, 3)):
        cell, seen = draft.temporary(16), draft.temporary(32)
        row = draft.array("sketch_row", "register", size, 32)
        body = (
            p4.Hash(cell, Const(0), p4.Calculation("crc32", (*_FLOW, p4.Literal(salt, 8))), Const(size)),
            p4.ReadRegister(seen, row, cell),
            p4.WriteRegister(row, cell, op("+", seen, 1)),
            Assign(estimate, op("?", op("<", seen, estimate), seen, estimate)),
        )
        steps.append(draft.step("update_row", *body))
    report = draft.step("report_heavy", p4.Count(draft.array("heavy", "counter", 512), p4.INGRESS_PORT))
    return (*steps, draft.branch(op(">", estimate, 1000), (report,)))


def mark(draft: ProgramDraft, fields: Sequence[Field]) -> AppliedRows:
    """Shows these fields in the packet. It toggles bits, so that no later table hides an earlier one's."""
    targets = draft.random.choice(([headers.DST_MAC], [Field("ipv4", "id"), Field("ipv6", "label")]))
    toggles = tuple(Assign(target, op("^", target, Param(0))) for target in targets)
    action = p4.Action("mark", (p4.Parameter("bits", 16),), toggles)
    return draft.table("marking", dict.fromkeys(fields, "ternary" if len(fields) > 1 else "exact"), action)


STATELESS: dict[Feature, float] = {
    translate: 4, classify: 3, look_up: 2, balance: 2, filter_access: 2, police: 1, account: 2, compute: 1,
    rewrite_source: 0.5,
}  # fmt: skip
"""How common each is."""
