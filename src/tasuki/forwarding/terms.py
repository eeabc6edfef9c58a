"""The rules by which a register has one history. Nodes and the leader both use them.

A generation gives a segment's registers an *owner*, a *standby* and an *arbiter*. Its time is divided into
rounds, and a generation's round is a *term*. In an even round the two holders are paired: one runs packets,
and these leave only once the other has sent a receipt for their writes. In an odd round one holder is alone.
It gets there by the arbiter's vote, of which each even round has one.

Only one node writes at a time in a term, so a `Stamp` names a copy's contents. A write is *visible* once a
packet, a digest or an answer that shows it has left. The invariant is:

    **A copy has every visible write whose stamp is not above its own.**

So any node may replace its copy with one of a higher stamp, from anywhere and at any time. Within a
generation the invariant holds because both holders have each visible write of a paired round, and only one
can leave that round alone. It holds across generations because a new generation begins only once each earlier
one is `concluded`: no write can become visible there any more, and the new holder has every write that has
become visible. No rule here reads a clock.
"""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple


class Stamp(NamedTuple):
    generation: int
    round: int
    serial: int

    @property
    def term(self) -> tuple[int, int]:
        return self.generation, self.round

    @property
    def is_of_a_lone_holder(self) -> bool:
        return self.round % 2 == 1


UNUSED = Stamp(0, 0, 0)
RESTORED = Stamp(0, 0, 1)
"""The stamp of cells from the store. Two copies with this stamp may differ."""


@dataclass(frozen=True, slots=True)
class Standing:
    """Where a holder stands in one generation. `round` is the last paired one that it was part of.

    A holder that `is_over` will never again run a packet or send a receipt in that generation. A holder that
    `is_decisive` has all of the generation's visible writes, and the other holder can add none without it.
    """

    round: int = 0
    is_running: bool = False
    is_over: bool = False
    is_decisive: bool = False


@dataclass(frozen=True, slots=True)
class Vote:
    """An arbiter's latest vote in one generation.

    It `is_final` once the arbiter has removed that generation.
    """

    round: int = -1
    winner: str = ""
    is_final: bool = False

    def spares(self, holder: str, standing: Standing) -> bool:
        """Say whether the vote has not let the other holder go on without this one."""
        return self.winner == holder or self.round < standing.round


@dataclass(frozen=True, slots=True)
class Holding:
    """What a node reports of one register: the generation of its cells' stamp, and its part in each."""

    cells_of: int = 0
    standings: Mapping[int, Standing] = field(default_factory=dict)
    votes: Mapping[int, Vote] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class ReplicaSet:
    """A register's holders in one generation, the owner first.

    The leader writes off a holder that is dead, or that the operator has given up. That holder is then not
    among the `switches`, and the set `is_short`. Once the `arbiter` can vote no more, its last `vote`
    replaces it. A set that `is_a_learner` has one switch, of a generation that was never committed. Nodes are
    told only of a set that `is_awaited`, as a learner is from the moment that a recovery needs it.
    """

    switches: tuple[str, ...]
    generation: int
    arbiter: str | None = None
    vote: Vote | None = None
    is_short: bool = False
    is_a_learner: bool = False
    is_awaited: bool = True


class Conclusion(enum.IntEnum):
    OPEN = enum.auto()
    RECOVERED = enum.auto()
    """The holder that was written off may have had later writes. That must be reported."""
    WHOLE = enum.auto()


def concluded(replicas: ReplicaSet, standings: Mapping[str, Standing]) -> Conclusion:
    """Judge an earlier generation, for a node whose copy is at least as new as those of these holders."""
    over = {holder: each for holder, each in standings.items() if each.is_over}
    for holder, standing in over.items():
        if standing.is_decisive or (replicas.vote and replicas.vote.spares(holder, standing)):
            return Conclusion.WHOLE
    if not over.keys() >= set(replicas.switches):
        return Conclusion.OPEN
    return Conclusion.RECOVERED if replicas.is_short else Conclusion.WHOLE
