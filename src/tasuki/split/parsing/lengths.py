"""Makes a parser without stacks note the sizes from which egress's packet_length is worked out."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from tasuki import p4

_NOTES = p4.NOTED_LENGTHS
PARSED_BYTES = p4.Field(_NOTES, "parsed_bytes")
"""The length on arrival, and what the parser has added to it by making headers valid or invalid."""
_ASKED_BITS = p4.Field(_NOTES, "asked_bits")


def varbit_bits(header: str) -> p4.Field:
    return p4.Field(_NOTES, f"bits_of_{header}")


def noting_lengths(program: p4.Program) -> p4.Program:
    varying = [name for name, h in program.headers.items() if any(kind.varbit for kind in h.fields.values())]
    fields = {
        field.name: p4.FieldType(32) for field in (PARSED_BYTES, _ASKED_BITS, *map(varbit_bits, varying))
    }
    states = {
        name: replace(
            state, steps=tuple(new for step in state.steps for new in _noting(step, program, varying))
        )
        for name, state in program.parser.states.items()
    }
    # The length is noted first, because the parser may overwrite packet_length.
    states[_NOTES] = p4.ParserState(
        _NOTES, (p4.Assign(PARSED_BYTES, p4.PACKET_LENGTH),), default=program.parser.start
    )
    headers = {**program.headers, _NOTES: p4.Header(_NOTES, fields, metadata=True)}
    return replace(program, headers=headers, parser=p4.Parser(_NOTES, states))


def _noting(step: p4.ParserStep, program: p4.Program, varying: list[str]) -> Iterator[p4.ParserStep]:
    match step:
        case p4.Extract(header, bits) if bits:
            yield from (p4.Assign(_ASKED_BITS, bits), step, p4.Assign(varbit_bits(header), _ASKED_BITS))
            return
        case p4.SetValid(header) | p4.SetInvalid(header) if not program.headers[header].metadata:
            varbit_bytes = p4.op(">>", varbit_bits(header), 3) if header in varying else 0
            size = p4.op("+", program.headers[header].fixed_bits // 8, varbit_bytes)
            change = p4.op("-", int(isinstance(step, p4.SetValid)), p4.valid(header))
            yield p4.Assign(PARSED_BYTES, p4.op("+", PARSED_BYTES, p4.op("*", change, size)))
        case p4.CopyHeader(target, source) if target in varying:
            yield _copying_length(target, source)
        case p4.Assign(target, p4.Field() as origin) if program.type_of(target).varbit:
            yield p4.Assign(varbit_bits(target.header), varbit_bits(origin.header))
    yield step


def _copying_length(target: str, source: str) -> p4.Assign:
    length = p4.op("?", p4.valid(source), varbit_bits(source), varbit_bits(target))
    return p4.Assign(varbit_bits(target), length)


def noting_copied_lengths(program: p4.Program) -> p4.Program:
    """Make the actions keep the parser's notes true where they copy a header that has a varbit."""

    def noting(body: Iterable[p4.Statement]) -> Iterator[p4.Statement]:
        for statement in body:
            match statement:
                case p4.If(condition, then, otherwise):
                    yield p4.If(condition, tuple(noting(then)), tuple(noting(otherwise)))
                case p4.CopyHeader(target, source) if program.headers[target].has_varbit:
                    yield from (_copying_length(target, source), statement)
                case _:
                    yield statement

    def noted(pipeline: p4.ControlFlow) -> p4.ControlFlow:
        nodes = dict(pipeline.nodes)
        for name, node in pipeline.nodes.items():
            if isinstance(node, p4.Table):
                actions = tuple(replace(action, body=tuple(noting(action.body))) for action in node.actions)
                nodes[name] = replace(node, actions=actions)
        return replace(pipeline, nodes=nodes)

    return replace(program, ingress=noted(program.ingress), egress=noted(program.egress))
