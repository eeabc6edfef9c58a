"""How to get back the frame that came, for a packet that must be parsed again."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from graphlib import CycleError, TopologicalSorter

from tasuki.errors import UnsupportedError
from tasuki.p4.access import writes
from tasuki.p4.program import Advance, Extract, ExtractNext, ParserStep, Program, Verify


def headers_of_the_frame(program: Program) -> tuple[str, ...] | None:
    """List the headers that, emitted as they were parsed, give the frame that came. None if no list does.

    That is the program's own deparser if possible, and otherwise the order in which the parser extracts.
    """
    for order in (program.deparser, _order_of_extraction(program)):
        try:
            check_frame_can_be_rebuilt(replace(program, deparser=order))
        except UnsupportedError:
            continue
        return order
    return None


def _order_of_extraction(program: Program) -> tuple[str, ...]:
    """Order the headers as every path through the parser extracts them. Empty if two paths disagree."""
    before: dict[tuple[str, ...], set[tuple[str, ...]]] = {}
    pending: list[tuple[str | None, tuple[str, ...]]] = [(program.parser.start, ())]
    seen = set(pending)
    while pending:
        name, last = pending.pop()
        if name is None:
            continue
        state = program.parser.states[name]
        for step in state.steps:
            if isinstance(step, Extract | ExtractNext):
                found = (step.header,) if isinstance(step, Extract) else tuple(program.stacks[step.stack])
                before.setdefault(found, set()).update({last} - {found})
                last = found
        following = {(each, last) for each in (state.default, *(case.next for case in state.cases))} - seen
        seen |= following
        pending += following
    try:
        order = TopologicalSorter({each: sorted(before[each]) for each in sorted(before)}).static_order()
        return tuple(header for headers in order for header in headers)
    except CycleError:
        return ()


def check_frame_can_be_rebuilt(program: Program) -> None:
    """Refuse to resubmit unless deparsing a packet that has only been parsed gives the frame as it came."""
    # A header that is emitted twice has no place, so the parser may not extract it.
    emitted = program.deparser
    places = {name: place for place, name in enumerate(emitted) if emitted.count(name) == 1}
    # For each state, the latest place in the deparser of any header that is extracted on the way there.
    latest: defaultdict[str | None, int] = defaultdict(lambda: -2, {program.parser.start: -1})
    pending = [program.parser.start]
    while pending:
        state = program.parser.states[pending.pop()]
        reached = latest[state.name]
        for step in state.steps:
            reached = _place_after(step, reached, places, program)
        for following in {state.default, *(case.next for case in state.cases)}:
            if following is not None and latest[following] < reached:
                latest[following] = reached
                pending.append(following)


def _place_after(step: ParserStep, reached: int, places: dict[str, int], program: Program) -> int:
    """A stack's elements are extracted in order, so the whole stack takes the place of its last."""
    match step:
        case Extract(header) if places.get(header, -1) > reached:
            return places[header]
        case ExtractNext(stack) if _is_emitted_from(reached, program.stacks[stack], places):
            return places[program.stacks[stack][-1]]
        case Extract(name) | ExtractNext(name):
            fault = f"the deparser does not emit {name} just once, where the parser finds it"
        case Advance():
            fault = "the parser skips bytes"
        case Verify():
            return reached
        case _:
            changed = set(program.deparser) & {field.header for field in writes(step, program)}
            if not changed:
                return reached
            fault = f"the parser changes {min(changed)}"
    raise UnsupportedError(f"resubmit is not supported here, since {fault}")


def _is_emitted_from(reached: int, elements: Sequence[str], places: dict[str, int]) -> bool:
    """Say whether a stack is emitted whole and in order, and after all that has been extracted before it."""
    own = [places.get(name, -1) for name in elements]
    return own[0] >= 0 and own == sorted(own) and (own[0] > reached or own[-1] == reached)
