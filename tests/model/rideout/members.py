"""What a register's member must keep through an outage, in the model of terms.

A member that runs no packets and keeps its cells, its standing and its vote has only been paused and cut off,
which the model of terms allows at every step. This model takes its cells or its vote away.
"""

from tests.model.promises import SafeTerms
from tests.model.state import Arbiter, Copy, State


class ForgetfulMember(SafeTerms):
    """The `member` sits out one outage, and rejoins its generation without what it `forgets`."""

    def __init__(self, member: str, forgets: str, **options) -> None:
        super().__init__("abx", crashes=1, **options)
        self._member, self._forgets = member, forgets

    def crash(self, state: State, node: str) -> None:
        (segment,) = self.segments
        holder = state.holders.get((segment, node))
        if node != self._member or (holder and (holder.runs or holder.gate)):
            return
        state.crashes -= 1
        match self._forgets:
            case "cells":
                state.copies[node, "r"] = Copy()
            case "vote":
                state.arbiters[segment] = Arbiter()
