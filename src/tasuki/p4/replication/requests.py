"""The metadata in which an action requests a copy or a pass, for the end of its pipeline to act on.

As on simple_switch, a later request of one kind replaces an earlier one.
"""

import enum
from collections.abc import Iterable

from tasuki.p4.access import statements_in
from tasuki.p4.expressions import Const, Expression, Field
from tasuki.p4.program import ADDED_PREFIX, Node, Table
from tasuki.p4.statements import Assign, Statement

COPY = f"{ADDED_PREFIX}copy"
"""The header that has all the metadata which the rewriting adds."""

# Each of these is 0, or else the number of the list of fields to preserve. Lists are numbered from 1.
CLONE = Field(COPY, "clone")
RESUBMIT = Field(COPY, "resubmit")
RECIRCULATE = Field(COPY, "recirculate")

SESSION = Field(COPY, "session")
SESSION_BITS = 15

FIRST_PORT = Field(COPY, "first_port")
"""The port by which a packet's first pass came. A program has it only if its clones are parsed again."""
IS_LATER_PASS = Field(COPY, "is_later_pass")
"""This is one of the passes that `max_passes` counts, and not the first.

A program has it if its clones are parsed again, or if it is loaded without `LATER_CLONES`.
"""

LATER_CLONES = f"{ADDED_PREFIX}later_clones"
"""A program loaded without this feature loses the ingress clones of later passes, counted as `clone_lost`."""


class InstanceType(enum.IntEnum):
    """simple_switch's values of instance_type, and two that no program sees."""

    NORMAL = 0
    INGRESS_CLONE = 1
    EGRESS_CLONE = 2
    UNPARSED_CLONE = 3
    RECIRCULATED = 4
    MULTICAST = 5
    RESUBMITTED = 6
    IDLE = 7


def ask_for_clone(session: Expression, list_number: int) -> tuple[Statement, ...]:
    return Assign(SESSION, session), Assign(CLONE, Const(list_number))


def lists_asked_for(request: Field, nodes: Iterable[Node]) -> list[int]:
    """Return the numbers of the lists with which these nodes may make a request."""
    numbers = set()
    for node in nodes:
        for statement in statements_in(node):
            if isinstance(statement, Assign) and statement.target == request:
                numbers.add(statement.value.value if isinstance(statement.value, Const) else 0)
    return sorted(numbers - {0})


def source_of_request(request: Field, nodes: Iterable[Node]) -> str:
    """Return the file and line of the first table that may make a request, or else its name."""
    for node in nodes:
        if isinstance(node, Table) and lists_asked_for(request, [node]):
            return node.source or node.name
    return ""
