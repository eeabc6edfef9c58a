"""Refuses a program that could take more from a shared switch than it is charged for.

Stages and memory are charged when segments are packed. That leaves time, and arrays that are in no stage.
"""

from collections.abc import Iterator
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.p4.limits import MAX_PACKET_OPERATIONS
from tasuki.p4.work import worst_case

_MOST_SUBJECTS = 8


def verify(program: p4.Program) -> Refusal | None:
    """Gives every reason why no switch may run the program, however it is split. None if there is none."""
    reasons = (*_arrays_in_the_parser(program), *_too_much_work(program))
    return Refusal(reasons) if reasons else None


def without_unused_arrays(program: p4.Program) -> p4.Program:
    """Leaves out the arrays that no table uses. They are charged nothing, so they must take nothing."""
    used = {name for table in program.tables().values() for name in p4.arrays(table)}
    return replace(program, arrays={name: array for name, array in program.arrays.items() if name in used})


def _arrays_in_the_parser(program: p4.Program) -> Iterator[Reason]:
    """One that a table uses as well is charged with that table."""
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
            proven=True,
            subjects=(name,),
            remedy="Use it in an action instead.",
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
        proven=True,
        subjects=dearest.names[:_MOST_SUBJECTS],
        remedy="Do less there. A parser's loop costs least if each round extracts into a header stack.",
    )
