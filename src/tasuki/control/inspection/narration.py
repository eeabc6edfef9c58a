"""Tells what the source program does with a packet: its states, conditions, tables and statements.

The segments cannot provide these steps. The compiler reorders their tables, repeats some, and dissolves
conditions. So the unsplit program is run by the reference interpreter, with the same entries and registers.
"""

from collections.abc import Container, Iterator, Mapping, Sequence

from tasuki import api, p4
from tasuki.api.wording import show_key
from tasuki.control.compiling.request import ParsedRequest
from tasuki.control.inspection.rows import summary_of
from tasuki.control.inspection.sources import SourceNames
from tasuki.p4.rekeying import with_key_changes


class Narrator:
    def __init__(self, request: ParsedRequest, *, without: Container[str]) -> None:
        self._map = p4.map_source(request.program)
        marked = p4.load_program(self._map.marked_program, request.entries, without=without)
        self.program = with_key_changes(marked, request.key_changes)
        self.names = SourceNames(self.program)
        self._nodes = {node.name: node for node in self.program.nodes()}

    def steps(self, outcome: p4.PacketOutcome, switches: Mapping[str, str]) -> Iterator[api.TraceStep]:
        """Yield the trace steps of one pass. `switches` maps each of the segments' tables to its switch."""
        for state in outcome.states:
            if not p4.is_added(state):
                yield api.TraceStep(kind="parser", text=f"state {state}")
        if error := self._parser_error(outcome):
            yield api.TraceStep(kind="parser", text=f"error {error}")
        for step in outcome.trace:
            if told := self._tell(step):
                switch = switches.get(step.node) or switches.get(self.names.in_segments.get(step.node, ""))
                yield told.model_copy(update={"switch": switch})

    def why_dropped(self, outcome: p4.PacketOutcome) -> str:
        """Name the statement that last chose the port of a packet that is dropped."""
        last = outcome.trace[-1] if outcome.trace else None
        if last and last.node == p4.MULTICAST_GROUPS and last.values.get(p4.EGRESS_SPEC) == p4.DROP_PORT:
            return f"multicast group {last.key[0]} {'is empty' if last.hit else 'does not exist'}"
        if last and last.values.get(p4.EGRESS_SPEC) != p4.DROP_PORT:
            return "its priority is not 0, and a port has only one queue"
        number = last.values.get(p4.LAST_CHOICE, 0) if last else 0
        if not number:
            return "no action chose a port after the parser had marked it"
        step = next(each for each in outcome.trace if each.values.get(p4.LAST_CHOICE) == number)
        statement = self._map.choices[number]
        words = f"{statement.text} at {statement.line}" if statement.line else "the port is set to drop"
        if self.names.is_table(step.node) and step.call:
            outcome_words = "a hit" if step.hit else "a miss"
            return f"{words}, in {step.call.action}, after {outcome_words} in {step.node}"
        caller = self.names.of(step.node)
        return words if caller == statement.line else f"{words}, from {caller}"

    def _parser_error(self, outcome: p4.PacketOutcome) -> str | None:
        codes = {name: self.program.error_code(name) for name in p4.CORE_ERRORS} | dict(self.program.errors)
        names = {code: name for name, code in codes.items()}
        name = names.get(outcome.parser_error, str(outcome.parser_error))
        return None if name == "NoError" else name

    def _tell(self, step: p4.InterpreterStep) -> api.TraceStep | None:
        """Describe one step, or return None for a node that p4c or the loader has added."""
        node, excerpt = self._nodes[step.node], self._map.nodes.get(step.node, p4.SourceExcerpt())
        if isinstance(node, p4.Table) and node.fans_out:
            return _copies(node, step)
        if isinstance(node, p4.Table) and self.names.is_table(node.name):
            lookup = self._lookup(node, step)
            return api.TraceStep(kind="table", source=excerpt.line, text=node.name, lookup=lookup)
        if p4.is_added(node.name) or (self._map.nodes and not excerpt.line):
            return None
        if isinstance(node, p4.Conditional):
            text = excerpt.text or _in_words(node.condition)
            return api.TraceStep(kind="condition", source=excerpt.line, text=text, holds=step.hit)
        text = excerpt.text or self.names.of(node.name)
        return api.TraceStep(kind="statement", source=excerpt.line, text=text)

    def _lookup(self, table: p4.Table, step: p4.InterpreterStep) -> api.Lookup:
        parameters = [each.name for each in table.action(step.call.action).parameters] if step.call else []
        signature, entry = p4.signature_of(table, self.program), {}
        if step.entry:
            match = p4.dump_entry(step.entry, signature)["match"]
            entry = {key.name: show_key(match[key.name], key) or "_" for key in summary_of(signature).keys}
        return api.Lookup(
            table=table.name,
            hit=step.hit,
            key={key.name: value for key, value in zip(signature.keys, step.key, strict=True)},
            entry=entry,
            priority=step.entry.priority if step.entry and table.has_priorities else None,
            action=step.call.action if step.call else None,
            arguments=dict(zip(parameters, step.call.arguments if step.call else (), strict=True)),
        )


def _copies(table: p4.Table, step: p4.InterpreterStep) -> api.TraceStep:
    kind = "multicast group" if table.name == p4.MULTICAST_GROUPS else "clone session"
    arguments: Sequence[int] = step.call.arguments if step.call else ()
    if arguments:
        followed = f"following the copy for port {arguments[0]}"
    else:
        followed = "following the packet itself" if step.hit else "there is none"
    return api.TraceStep(kind="replication", text=f"{kind} {step.key[0]}: {followed}")


def _in_words(expression: p4.Expression, *, is_nested: bool = False) -> str:
    """Write out a condition that p4c has not quoted."""
    match expression:
        case p4.Field():
            is_validity = expression.name == p4.VALID
            return f"{expression.header}.isValid()" if is_validity else str(expression)
        case p4.Const(value):
            return str(value)
        case p4.Op(operator, (left, right)):
            text = f"{_in_words(left, is_nested=True)} {operator} {_in_words(right, is_nested=True)}"
            return f"({text})" if is_nested else text
        case p4.Op(operator, operands):
            return f"{operator}({', '.join(map(_in_words, operands))})"
    return "…"
