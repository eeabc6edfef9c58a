"""Refuses a program that could take more from a shared switch than it is charged for.

Stages and memory are charged when segments are packed. This module checks the remaining resources: processing
time, and arrays that are in no stage.
"""

from collections.abc import Iterator
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.p4.limits import MAX_PACKET_OPERATIONS
from tasuki.p4.work import FRAME_BYTES, may_time_out, worst_case
from tasuki.split.parsing import MOST_LOG_BYTES

_MOST_SUBJECTS = 8


def verify(program: p4.Program) -> Refusal | None:
    """Return every reason why no switch may run the program, however it is split, or None.

    No reason is marked as proven: the count of work is an upper bound, and may include a path that no packet
    takes.
    """
    reasons = (*_arrays_in_the_parser(program), *_too_much_work(program), *clones_parsed_otherwise(program))
    return Refusal(reasons) if reasons else None


def verify_segment(segment: p4.Program, *, replays_the_parser: bool) -> Reason | None:
    """Say why no switch may run a segment, although its source passed. A switch runs only the segments.

    A segment that replays the source's parser takes more steps for each round of a loop, and so must be known
    never to reach ParserTimeout before its log is full.
    """
    for reason in _too_much_work(segment):
        return replace(reason, message=f"Once the program is split: {reason.message}")
    if replays_the_parser and may_time_out(segment, FRAME_BYTES + MOST_LOG_BYTES):
        message = "Once the program is split, its parser could time out where the source's does not."
        return Reason("unsupported", message, remedy="Have each round of its loop extract more.")
    return None


def without_unused_arrays(program: p4.Program) -> p4.Program:
    """Leaves out the arrays that no table uses. They are charged nothing, so they must take nothing."""
    used = {name for table in program.tables().values() for name in p4.arrays(table)}
    return replace(program, arrays={name: array for name, array in program.arrays.items() if name in used})


def _arrays_in_the_parser(program: p4.Program) -> Iterator[Reason]:
    """Yield a reason for each array that only the parser uses. Other arrays are charged with their tables."""
    users = {}
    for state in program.parser.states.values():
        for step in state.steps:
            if isinstance(step, p4.ReadRegister | p4.WriteRegister | p4.Count | p4.Meter):
                users[step.array] = state.name
    if not users:
        return
    for name in sorted(users.keys() - without_unused_arrays(program).arrays.keys()):
        yield Reason(
            "unsupported",
            f"Parser state {users[name]} uses the {program.arrays[name].kind} {name}, and no table does. "
            "A switch keeps its arrays in its tables' stages.",
            subjects=(name,),
            remedy="Use it in an action instead.",
        )


def clones_parsed_otherwise(program: p4.Program) -> Iterator[Reason]:
    """Yield a reason if simple_switch would parse an ingress clone differently than Tasuki does.

    An ingress clone takes the headers of the pass that made it. simple_switch instead parses it anew, with
    the port by which the packet first came, and without the fields that a later pass has preserved. The
    results differ only if the parser depends on that port or those fields. Then the loader gives the clone a
    pass of its own, unless the original frame cannot be rebuilt.
    """
    sessions = program.tables().get(p4.INGRESS_SESSIONS)
    if sessions is None or p4.parses_clones_again(program) or p4.drops_later_clones(program):
        return
    differing: set[p4.Field] = set()
    own_states = []
    for state in program.parser.states.values():
        if not p4.is_added(state.name):
            own_states.append(state)
        elif p4.Assign(p4.INGRESS_PORT, p4.Const(0)) in state.steps:
            differing.update(step.target for step in state.steps if isinstance(step, p4.Assign))
    differing = {field for field in differing - {p4.PACKET_LENGTH} if not p4.is_added(field.header)}
    if differing and (steered := p4.state_steered_by(differing, own_states, program)):
        yield Reason(
            "unsupported",
            f"A packet that is resubmitted or recirculated cannot be cloned in ingress ({sessions.source}),"
            f" since parser state {steered} goes by its port, its instance type or a preserved field,"
            " and the parser skips bytes, changes a header, or takes headers in more than one order.",
            subjects=(steered,),
            remedy="Clone in egress, or make that choice in a control.",
        )


def _too_much_work(program: p4.Program) -> Iterator[Reason]:
    places = worst_case(program)
    operations = sum(place.operations for place in places)
    if operations <= MAX_PACKET_OPERATIONS:
        return
    dearest = max(places, key=lambda place: place.operations)
    yield Reason(
        "packet_work",
        f"One packet could take {operations:,} operations, and a switch allows {MAX_PACKET_OPERATIONS:,}. "
        f"The dearest place takes {dearest.operations:,}: {dearest.description}.",
        needed=operations,
        available=MAX_PACKET_OPERATIONS,
        subjects=dearest.names[:_MOST_SUBJECTS],
        remedy="Do less there. A parser's loop costs least if each round extracts into a header stack.",
    )
