"""What a parser's steps touch, once it has no stacks."""

from tasuki import p4

PREFIX = "tasuki_"
"""Of every name that the compiler adds to a program."""


def following(state: p4.ParserState) -> list[str]:
    return [name for name in dict.fromkeys([*(case.next for case in state.cases), state.default]) if name]


def step_reads(step: p4.ParserStep, program: p4.Program) -> set[p4.Field]:
    match step:
        case p4.Extract() | p4.ExtractNext():
            return p4.fields_in(step.varbit_bits) if step.varbit_bits else set()
        case p4.Advance(bits):
            return p4.fields_in(bits)
        case p4.Verify(condition, error):
            return p4.fields_in(condition) | p4.fields_in(error)
        case _:
            return p4.reads(step, program) | p4.implicit_reads(step, program)


def step_writes(step: p4.ParserStep, program: p4.Program) -> set[p4.Field]:
    if isinstance(step, p4.Extract | p4.ExtractNext | p4.Advance | p4.Verify):
        return set()
    return p4.writes(step, program) | p4.implicit_writes(step, program)
