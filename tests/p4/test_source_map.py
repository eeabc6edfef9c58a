"""Marking a program finds the statement that chose the port, and changes nothing else."""

import json

import pytest

from tasuki import p4
from tests.support.programs import samples


@pytest.mark.parametrize(("a", "b", "line"), [(1, 0, 1), (0, 1, 2), (0, 0, 3)])
def test_the_statement_that_ran_is_found_among_several_in_one_action(a, b, line):
    otherwise = p4.If(samples.B, (p4.Drop(),), (p4.Assign(p4.EGRESS_SPEC, p4.Const(2)),))
    program = samples.program([samples.step("choose", p4.If(samples.A, (p4.Drop(),), (otherwise,)))])
    document = json.loads(p4.dump_program(program))
    primitives = [each for action in document["actions"] for each in action["primitives"]]
    choices = [each for each in primitives if not each["op"].startswith("_jump")]
    for number, primitive in enumerate(choices, 1):
        primitive["source_info"] = {"filename": "/home/someone/mine.p4", "line": number}

    found = p4.map_source(json.dumps(document).encode())
    frame = samples.frame(a=a, b=b)
    marked = p4.Interpreter(p4.load_program(found.marked_program)).process(1, frame, trace=True)
    plain = p4.Interpreter(program).process(1, frame)
    assert (marked.port, marked.frame) == (plain.port, plain.frame)
    assert found.choices[marked.trace[-1].values[p4.LAST_CHOICE]].line == f"mine.p4:{line}"
