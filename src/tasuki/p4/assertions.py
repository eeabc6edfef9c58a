"""Drops a packet for which an `assert` or an `assume` fails.

simple_switch would abort, which a switch that tenants share must not. A failure is noted in metadata, and
the packet is dropped at the end of ingress or egress, where no later statement can send it on after all.
"""

from dataclasses import replace

from tasuki.p4.access import statements_in
from tasuki.p4.bmv2.primitives import ASSERTION_FAILED, Body
from tasuki.p4.expressions import Const, Field
from tasuki.p4.program import ControlFlow, FieldType, Header, Program
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.p4.replication.requests import RESUBMIT, lists_asked_for
from tasuki.p4.statements import Assign, Drop, Statement

_HEADER = ASSERTION_FAILED.header


def rewrite_assertions(program: Program, of_the_deparser: Body = ()) -> Program:
    """Have a program drop the packets whose assertions fail. One that has none is returned as it is."""
    parser_steps = (step for state in program.parser.states.values() for step in state.steps)
    checks_ingress = any(map(_is_assertion, parser_steps)) or _has_assertions(program.ingress)
    checks_egress = bool(of_the_deparser) or _has_assertions(program.egress)
    if not (checks_ingress or checks_egress):
        return program
    fields = dict.fromkeys((ASSERTION_FAILED.name, "ingress_exited", "egress_exited"), FieldType(1))
    return replace(
        program,
        headers={**program.headers, _HEADER: Header(_HEADER, fields, metadata=True)},
        ingress=_dropping_failures(program.ingress, "ingress") if checks_ingress else program.ingress,
        egress=_dropping_failures(program.egress, "egress", of_the_deparser)
        if checks_egress
        else program.egress,
    )


def checks_assertions(program: Program) -> bool:
    """Say whether a program has been rewritten to drop the packets whose assertions fail."""
    return _HEADER in program.headers


def _is_assertion(step: object) -> bool:
    return isinstance(step, Assign) and step.target == ASSERTION_FAILED


def _has_assertions(pipeline: ControlFlow) -> bool:
    return any(_is_assertion(each) for node in pipeline.nodes.values() for each in statements_in(node))


def _dropping_failures(pipeline: ControlFlow, name: str, last_checks: Body = ()) -> ControlFlow:
    editor, dropping = PipelineEditor(f"assertions.{name}"), list[Statement]([Drop()])
    if lists_asked_for(RESUBMIT, pipeline.nodes.values()):  # A resubmission would win over the drop.
        dropping.append(Assign(RESUBMIT, Const(0)))
    end = editor.do(last_checks, editor.do_if(ASSERTION_FAILED, dropping, None))
    return editor.finish(editor.embed(pipeline, lambda each: [each], Field(_HEADER, f"{name}_exited"), end))
