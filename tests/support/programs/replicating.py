"""Programs that multicast, clone, resubmit and recirculate, as p4c would write them.

The model has no statement for a request. So these are built with a marker in its place, and the primitive
is put into their JSON.
"""

import json
from collections.abc import Sequence
from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, FieldType, Param, op, valid
from tests.support.programs import samples
from tests.support.programs.samples import OUT, SCRATCH, A, B

GROUP, RID = Field(p4.STANDARD_METADATA, "mcast_grp"), Field(p4.STANDARD_METADATA, "egress_rid")
_MARKER, _ROUNDS, SESSION = Field("asked", "marker"), Field("asked", "rounds"), Field("asked", "session")
_PRIMITIVES = ("clone_ingress_pkt_to_egress", "resubmit", "recirculate")
CLONE, RESUBMIT, RECIRCULATE = range(3)
WIDE_FIELDS = [Field("asked", "wide"), Field("asked", "signed")]


def request(kind: int, field_list: int = 1) -> p4.Statement:
    """A clone goes to the session in `SESSION`. Lists are numbered from 1."""
    return Assign(_MARKER, Const(field_list * len(_PRIMITIVES) + kind))


def _bounded(kind: int, field_list: int) -> p4.Statement:
    """A packet and its ancestors make two requests at most, since every list keeps the count."""
    return p4.If(op("<", _ROUNDS, 2), (Assign(_ROUNDS, op("+", _ROUNDS, 1)), request(kind, field_list)))


def document(program: p4.Program, *lists: list[Field]) -> bytes:
    standard = program.headers[p4.STANDARD_METADATA]
    fields = {**standard.fields, GROUP.name: FieldType(16), RID.name: FieldType(16)}
    added = [
        replace(standard, fields=fields),
        samples.header(
            "asked", metadata=True, marker=8, rounds=2, session=2, wide=70, signed=FieldType(64, signed=True)
        ),
    ]
    aliases = {**program.aliases, **{f"intrinsic_metadata.{field.name}": field for field in (GROUP, RID)}}
    headers = {**program.headers, **{header.name: header for header in added}}
    written = json.loads(p4.dump_program(replace(program, headers=headers, aliases=aliases)))
    written["field_lists"] = [
        {"id": number, "name": f"list_{number}", "elements": [_field(each) for each in (_ROUNDS, *fields)]}
        for number, fields in enumerate(lists or [[]], start=1)
    ]
    for primitive in (each for action in written["actions"] for each in action["primitives"]):
        if primitive["parameters"][:1] == [_field(_MARKER)]:
            field_list, kind = divmod(int(primitive["parameters"][1]["value"], 16), len(_PRIMITIVES))
            parameters = [_field(SESSION)] * (kind == CLONE) + [{"type": "hexstr", "value": hex(field_list)}]
            primitive |= {"op": _PRIMITIVES[kind], "parameters": parameters}
    return json.dumps(written).encode()


def _field(field: Field) -> dict:
    return {"type": "field", "value": list(field)}


def simple_program(ingress: list[p4.Statement], egress: list[p4.Statement]) -> p4.Program:
    """The sample program, without the parser state that skips bytes."""
    program = samples.program([samples.step("in", *ingress)], [samples.step("out", *egress)])
    states = {**program.parser.states, "unusual": p4.ParserState("unusual", (p4.Extract("extra"),))}
    deparser = ("h", "extra", *samples.LABELS, "options")
    return replace(program, parser=p4.Parser("start", states), deparser=deparser)


def steered_parser() -> p4.Parser:
    """It takes `extra` on odd ports. A later pass has port 0, unless it preserves the first."""
    odd = p4.Case((p4.Masked(1, 1),), "extra")
    start = p4.ParserState("start", (p4.Extract("h"),), (p4.INGRESS_PORT,), (odd,))
    return p4.Parser("start", {"start": start, "extra": p4.ParserState("extra", (p4.Extract("extra"),))})


def reordering(seed: int) -> bytes:
    """As `everything`, with a steered parser whose headers the deparser reverses, or does not all emit."""
    steered, emitted = steered_parser(), simple_program([], []).deparser
    labelled = p4.ParserState(
        "extra", (p4.Extract("extra"), p4.ExtractNext("label"), p4.ExtractNext("label"))
    )
    parser = replace(steered, states={**steered.states, "extra": labelled})
    deparser = tuple(name for name in emitted if name != "extra") if seed % 2 else emitted[::-1]
    return everything(parser=parser, deparser=deparser)


def everything(
    kept_too: Sequence[Field] = (), parser: p4.Parser | None = None, deparser: tuple[str, ...] | None = None
) -> bytes:
    """Each pipeline has three tables that may ask for anything. The frame shows all that a copy can see.

    With a `deparser` of its own it neither resubmits nor clones in egress. An egress clone's `packet_length`
    leaves out the headers that are not emitted, and on simple_switch it counts them.
    """
    colour, x, hidden = Field("m", "colour"), Field("extra", "x"), Field("saved[0]", "value")
    seen = [p4.INSTANCE_TYPE, p4.INGRESS_PORT, p4.PACKET_LENGTH, SCRATCH, colour, samples.PARSER_ERROR]
    seen += [
        Field(p4.STANDARD_METADATA, "checksum_error"),
        op("?", valid(hidden.header), hidden, 200),
        *kept_too,
    ]
    noting = (Assign(field, op("-", A, op("<<", B, 50))) for field in kept_too)
    common = {
        "remember": (Assign(SCRATCH, op("+", A, Param(0))), Assign(colour, B), *noting),
        "edit": (Assign(A, op("^", A, Param(0))), p4.Count("seen", op("&", B, 3))),
        "add": (p4.SetValid("extra"), Assign(x, Param(0))),
        "hide": (p4.CopyHeader(hidden.header, samples.LABELS[0]), Assign(hidden, Param(0))),
        "strip": (p4.SetInvalid(samples.LABELS[0]), p4.SetInvalid("options")),
        "cut": (p4.Truncate(op("+", op("&", A, 7), 15)),),
        "drop": (p4.Drop(),),
        "clone": (Assign(SESSION, Param(0)), _bounded(CLONE, 1)),
        "clone_and_exit": (Assign(SESSION, Param(0)), _bounded(CLONE, 2), p4.Exit()),
    }
    in_ingress = {
        "forward": (Assign(p4.EGRESS_SPEC, Param(0)),),
        "multicast": (Assign(GROUP, op("&", Param(0), 3)),),
        **({} if deparser else {"resubmit": (_bounded(RESUBMIT, 2),)}),
    }
    in_egress = {"recirculate": (_bounded(RECIRCULATE, 1),), "recirculate_too": (_bounded(RECIRCULATE, 2),)}

    not_in_egress = ("clone", "clone_and_exit") if deparser else ()
    in_egress = {name: body for name, body in common.items() if name not in not_in_egress} | in_egress

    def nodes(name: str, bodies: dict, shown: list[p4.Expression]) -> p4.ControlFlow:
        actions = tuple(p4.Action(f"{name}.{each}", (p4.Parameter("p", 7),), bodies[each]) for each in bodies)
        showing = (Assign(OUT, op("+", op("*", OUT, 31), value)) for value in shown)
        tables = [samples.step(f"{name}_show", *showing, then=f"{name}_0")]
        for number, field in enumerate((A, B, OUT)):
            following = f"{name}_{number + 1}" if number < 2 else None
            tables.append(
                p4.Table(f"{name}_{number}", (p4.Key("key", field, "exact"),), actions, None, following)
            )
        return samples.pipeline(*tables)

    checksum = p4.Checksum(
        samples.SUM, p4.Calculation("csum16", (A, B)), valid("h"), verify=True, update=True
    )
    program = replace(
        simple_program([], []),
        ingress=nodes("in", common | in_ingress, seen),
        egress=nodes("out", in_egress, [*seen, p4.EGRESS_PORT, RID, GROUP]),
        checksums=(checksum,),
    )
    program = replace(program, parser=parser or program.parser, deparser=deparser or program.deparser)
    return document(program, [SCRATCH, *kept_too], [p4.INGRESS_PORT, colour])


def with_requests(program: p4.Program, random: Random) -> bytes:
    """Any program, with a few of its actions made to ask for copies and passes."""
    metadata = [f for h in program.headers.values() if h.metadata for f in h.all_fields()[:-1]]
    lists = [random.sample(metadata, min(len(metadata), random.randint(0, 4))) for _ in range(2)]
    wanted = random.sample(["multicast", CLONE, CLONE, RESUBMIT, RECIRCULATE], random.randint(1, 3))

    def asking(action: p4.Action, kinds: list) -> p4.Action:
        if not kinds or random.random() > 0.2:
            return action
        kind = random.choice(kinds)
        if kind == "multicast":
            return replace(action, body=(*action.body, Assign(GROUP, Const(random.randint(1, 3)))))
        session = Assign(SESSION, Const(random.randint(0, 3)))
        return replace(action, body=(session, request(kind, random.randint(1, 2)), *action.body))

    def changed(pipeline: p4.ControlFlow, unfit: tuple) -> p4.ControlFlow:
        nodes, kinds = dict(pipeline.nodes), [kind for kind in wanted if kind not in unfit]
        for name, node in nodes.items():
            if isinstance(node, p4.Table):
                nodes[name] = replace(node, actions=tuple(asking(action, kinds) for action in node.actions))
        return p4.ControlFlow(pipeline.start, nodes)

    ingress, egress = (
        changed(program.ingress, (RECIRCULATE,)),
        changed(program.egress, ("multicast", RESUBMIT)),
    )
    return document(replace(program, ingress=ingress, egress=egress), *lists)
