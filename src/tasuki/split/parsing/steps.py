"""The fields and headers that a parser's steps read and write."""

from tasuki import p4

PREFIX = "tasuki_"
"""The prefix of every name that the compiler adds to a program."""

SWITCH_HEADERS = (p4.STANDARD_METADATA, "intrinsic_metadata", "queueing_metadata")

_NO_STATEMENT = (p4.Extract, p4.ExtractNext, p4.Advance, p4.Verify)


def following(state: p4.ParserState) -> list[str]:
    return [name for name in dict.fromkeys([*(case.next for case in state.cases), state.default]) if name]


def step_expressions(step: p4.ParserStep) -> list[p4.Expression]:
    match step:
        case p4.Extract(varbit_bits=bits) | p4.ExtractNext(varbit_bits=bits) | p4.Advance(bits):
            return [bits] if bits else []
        case p4.Verify(condition, error):
            return [condition, error]
        case _:
            return p4.operands(step)


def step_reads(step: p4.ParserStep, program: p4.Program) -> set[p4.Field]:
    if isinstance(step, _NO_STATEMENT):
        return {field for expression in step_expressions(step) for field in p4.fields_in(expression)}
    return p4.reads(step, program) | p4.implicit_reads(step, program)


def checksum_fields(checksum: p4.Checksum, program: p4.Program) -> set[p4.Field]:
    summed = p4.calculation_reads(checksum.calculation, program)
    return {checksum.target, *summed, *p4.fields_in(checksum.condition)}


def step_writes(step: p4.ParserStep, program: p4.Program) -> set[p4.Field]:
    if isinstance(step, _NO_STATEMENT):
        return set()
    return p4.writes(step, program) | p4.implicit_writes(step, program)
