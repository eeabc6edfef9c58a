"""Small programs built straight from the model: a frame for a few statements, and one with everything."""

from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, FieldType, Masked, Param, op, valid

_STANDARD = {
    "ingress_port": 9, "egress_spec": 9, "egress_port": 9, "instance_type": 32, "packet_length": 32,
    "ingress_global_timestamp": 48, "mcast_grp": 16, "parser_error": 32, "checksum_error": 1, "priority": 3,
}  # fmt: skip
PARSER_ERROR = Field(p4.STANDARD_METADATA, "parser_error")
KIND, A, B, S, SAT, OUT, SUM = (Field("h", name) for name in ("kind", "a", "b", "s", "sat", "out", "sum"))
SCRATCH = Field("m", "scratch")
LABELS = ("label[0]", "label[1]", "label[2]")
H_BYTES = 15


def header(name: str, *, metadata: bool = False, **fields: int | FieldType) -> p4.Header:
    return p4.Header(
        name, {n: FieldType(t) if isinstance(t, int) else t for n, t in fields.items()}, metadata
    )


def frame(*, kind: int = 0, a: int = 0, b: int = 0, s: int = 0, rest: bytes = b"payload") -> bytes:
    return bytes([kind, a, b, s % 256, 0]) + bytes(10) + rest


def out_of(outcome: p4.PacketOutcome) -> int:
    return int.from_bytes(outcome.frame[5:13])


def step(name: str, *body: p4.Statement, then: str | None = None) -> p4.Table:
    """A keyless table that runs `body`."""
    return p4.Table(name, (), (p4.Action(name, (), body),), p4.Call(name), then)


def pipeline(*nodes: p4.Node) -> p4.ControlFlow:
    return p4.ControlFlow(nodes[0].name if nodes else None, {node.name: node for node in nodes})


def program(ingress: Iterable[p4.Node] = (), egress: Iterable[p4.Node] = ()) -> p4.Program:
    """Parses `h`, then by its kind a stack of labels (1), options of `a` bytes (2), or the unusual (3)."""
    headers = [
        header(p4.STANDARD_METADATA, metadata=True, **_STANDARD),
        header("m", metadata=True, scratch=13, colour=2),
        header(
            "h",
            kind=8,
            a=8,
            b=8,
            s=FieldType(8, signed=True),
            sat=FieldType(8, saturating=True),
            out=64,
            sum=16,
        ),
        header("extra", x=4, y=12),
        *(header(name, value=7, last=1) for name in (*LABELS, "saved[0]", "saved[1]", "saved[2]")),
        *(header(name, data=FieldType(32, varbit=True)) for name in ("options", "options_copy")),
    ]
    return p4.Program(
        headers={h.name: h for h in headers},
        parser=p4.Parser("start", _states()),
        ingress=pipeline(*ingress),
        egress=pipeline(*egress),
        deparser=("h", "extra", *LABELS, "saved[0]", "saved[1]", "options", "options_copy"),
        stacks={"label": LABELS, "saved": ("saved[0]", "saved[1]", "saved[2]")},
        arrays={
            a.name: a
            for a in (
                p4.Array("cells", "register", 4, 12),
                p4.Array("seen", "counter", 4),
                p4.Array("rate", "meter", 4),
            )
        },
        errors={name: code for code, name in enumerate(p4.CORE_ERRORS)},
        aliases={
            f"intrinsic_metadata.{name}": Field(p4.STANDARD_METADATA, name)
            for name in ("mcast_grp", "priority", "ingress_global_timestamp")
        },
    )


def running(*body: p4.Statement) -> p4.Program:
    return program([step("only", *body)])


def _states() -> Mapping[str, p4.ParserState]:
    def case(value: int, mask: int, target: str) -> p4.Case:
        return p4.Case((Masked(value, mask),), target)

    kinds = (case(1, 0x0F, "label"), case(2, 0xFF, "options"), case(3, 0xFF, "unusual"))
    unusual = (
        Assign(SCRATCH, p4.Lookahead(3, 9)),
        p4.Verify(op("!=", B, 7), Const(2)),
        p4.Advance(op("&", A, 0x1C)),
    )
    index = Assign(SCRATCH, op("+", p4.NextIndex("label"), p4.LastField("label", "value")))
    states = [
        p4.ParserState("start", (p4.Extract("h"),), (KIND,), kinds),
        p4.ParserState(
            "label",
            (p4.ExtractNext("label"), index),
            (p4.LastField("label", "last"),),
            (case(0, 1, "label"),),
        ),
        p4.ParserState("options", (p4.Extract("options", op("*", A, 8)),)),
        p4.ParserState(
            "unusual", unusual, (S, SCRATCH), (p4.Case((Masked(0xFF, 0xFF), Masked(0, 0)), "extra"),)
        ),
        p4.ParserState("extra", (p4.Extract("extra"),)),
    ]
    return {state.name: state for state in states}


def _mix(value: p4.Expression) -> Assign:
    """Folds a value into the output, so that the frame shows it."""
    return Assign(OUT, op("+", op("*", OUT, 31), value))


def _actions() -> tuple[p4.Action, ...]:
    index, x = op("&", B, 7), Field("extra", "x")
    hashed = p4.Calculation("crc16", (A, p4.Literal(5, 3), x, S), with_payload=True)
    branch = p4.If(op(">", A, B), (p4.If(op("<", S, 0), (p4.Exit(),)), _mix(A)), (p4.SetInvalid("extra"),))
    bodies = {
        "arithmetic": (
            Assign(SAT, op("-", A, B)),
            Assign(S, op("two_comp_mod", op("+", S, Param(0)), 8)),
            _mix(op(">>", S, 2)),
        ),
        "select": (
            _mix(op("?", op("or", valid("extra"), op("not", A)), op("~", B), op("%", A, op("+", B, 1)))),
        ),
        "add": (p4.SetValid("extra"), Assign(x, Param(0))),
        "push": (p4.CopyStack("saved", "label"), p4.ShiftStack("label", 1), p4.SetValid(LABELS[0])),
        "pop": (p4.ShiftStack("label", -2), _mix(Field(LABELS[2], "value"))),
        "copy": (p4.CopyHeader("options_copy", "options"), p4.SetInvalid("options")),
        "hash": (p4.Hash(SCRATCH, Param(0), hashed, op("+", B, 1)),),
        "remember": (
            p4.ReadRegister(SCRATCH, "cells", index),
            p4.WriteRegister("cells", index, op("+", SCRATCH, A)),
        ),
        "count": (p4.Count("seen", index), p4.Meter(SCRATCH, "rate", index)),
        "branch": (branch, _mix(Param(0))),
        "forward": (Assign(p4.EGRESS_SPEC, Param(0)),),
        "cut": (p4.Truncate(op("+", A, 14)),),
        "drop": (p4.Drop(),),
    }
    return tuple(p4.Action(name, (p4.Parameter("p", 7),), body) for name, body in bodies.items())


def everything() -> p4.Program:
    """Every kind of key, branch and statement, but for the random one."""
    actions = _actions()

    def table(name: str, then, *keys: tuple) -> p4.Table:
        named = tuple(p4.Key(str(field), field, *more) for field, *more in keys)
        return p4.Table(name, named, actions, p4.Call("select", (0,)), then, max_size=64)

    by_action = p4.ByAction(tuple((a.name, "by_range" if i % 2 else "test") for i, a in enumerate(actions)))
    constant = tuple(
        p4.Entry((Masked(v, m),), (p4.Call("add", (v,)),), rank) for v, m, rank in ((1, 3, 2), (0, 2, 1))
    )
    ingress = [
        table("by_value", p4.ByHit("by_prefix", "by_mask"), (A, "exact", 0x3C), (valid("extra"), "exact")),
        table("by_prefix", "by_mask", (Field("extra", "y"), "lpm"), (KIND, "exact")),
        replace(table("by_mask", by_action, (S, "ternary"), (B, "lpm")), direct_counter="hits"),
        replace(
            table("by_range", "test", (SCRATCH, "range")),
            direct_meter=p4.DirectMeter("pace", Field("m", "colour")),
        ),
        p4.Conditional("test", op("and", valid("h"), op("!=", B, 1)), "constant", "group"),
        replace(table("constant", "group", (B, "ternary")), const_entries=constant, const_default=True),
        replace(
            table("group", None, (KIND, "exact")), selector=p4.Calculation("crc32", (A, B)), default=None
        ),
    ]
    standard = (
        SCRATCH,
        PARSER_ERROR,
        p4.PACKET_LENGTH,
        p4.EGRESS_PORT,
        Field(p4.STANDARD_METADATA, "checksum_error"),
    )
    checksum = p4.Checksum(
        SUM, p4.Calculation("csum16", (A, B, S)), op("!=", KIND, 2), verify=True, update=True
    )
    return replace(program(ingress, [step("show", *map(_mix, standard))]), checksums=(checksum,))
