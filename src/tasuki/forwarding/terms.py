"""The rules by which a register has one history. Nodes and the leader both use them.

A generation gives a segment's registers three *members*: two *holders*, which are the *owner* and the
*standby*, and an *arbiter*. Its time is divided into rounds, and a generation's round is a *term*. In an even
round the holders are paired: one runs packets, and the other follows its writes. In an odd round the arbiter
follows in the other holder's place. A holder gets there by the arbiter's vote, of which each even round has
one. A write is *visible* once a packet, a digest or an answer that shows it has left, and those leave only on
a follower's receipt. So:

    **A write is visible only once two members have it.**

Only one node writes at a time in a term, so a `Stamp` names a copy's contents. The second invariant is:

    **A copy has every visible write whose stamp is not above its own.**

So any node may replace its copy with one of a higher stamp, from anywhere and at any time. Within a
generation that holds because both holders have each visible write of a paired round, and only one can win
that round's vote. It holds across generations because a new generation begins only once each earlier one is
`concluded`: no write can become visible there any more, and the new holder has every write that has become
visible. No rule here reads a clock.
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
    def is_unpaired(self) -> bool:
        return self.round % 2 == 1


UNUSED = Stamp(0, 0, 0)
RESTORED = Stamp(0, 0, 1)
"""The stamp of stored cells whose term is unknown. Two copies with this stamp may differ."""


@dataclass(frozen=True, slots=True)
class Standing:
    """Where a member stands in one generation. `round` is the last paired one that a holder was part of.

    A member that `is_over` will never again run a packet or send a receipt in that generation. A holder that
    `is_decisive` has all of the generation's visible writes, and the other holder can add none without it.

    A member `may_lack_writes` if it has come back from a log that need not have all that it had: see
    `machine/registers/log.py`.
    """

    round: int = 0
    is_running: bool = False
    is_over: bool = False
    is_decisive: bool = False
    may_lack_writes: bool = False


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


NO_VOTE = Vote(is_final=True)
"""Stands for an arbiter that has sent no receipt and never will, so that both holders have every write."""


@dataclass(frozen=True, slots=True)
class Holding:
    """What a node reports of one register: the generation of its cells' stamp, and its part in each."""

    cells_of: int = 0
    standings: Mapping[int, Standing] = field(default_factory=dict)
    votes: Mapping[int, Vote] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class ReplicaSet:
    """A register's members in one generation. The `switches` are its holders, the owner first.

    The leader writes off a member that is dead, or that the operator has given up, and leaves it out. A set
    that has lost a holder so `is_short`. `vote` is the arbiter's last, once there can be no other.
    The `unsure` members have reported that they `may_lack_writes`.
    """

    switches: tuple[str, ...]
    generation: int
    arbiter: str | None = None
    vote: Vote | None = None
    is_short: bool = False
    unsure: tuple[str, ...] = ()

    @property
    def members(self) -> tuple[str, ...]:
        return (*self.switches, self.arbiter) if self.arbiter else self.switches

    @property
    def sure_members(self) -> tuple[str, ...]:
        return tuple(member for member in self.members if member not in self.unsure)

    @property
    def may_need_a_recovery(self) -> bool:
        """Whether the members that are left could all lack a visible write."""
        sure = self.sure_members
        has_every_write = len(sure) >= 2 or (self.vote == NO_VOTE and not set(sure).isdisjoint(self.switches))
        return (self.is_short or bool(self.unsure)) and not has_every_write


class Conclusion(enum.IntEnum):
    OPEN = enum.auto()
    RECOVERED = enum.auto()
    """Members that were written off, or that lost the end of their log, may have had later writes.

    That must be reported.
    """
    WHOLE = enum.auto()


def concluded(replicas: ReplicaSet, standings: Mapping[str, Standing]) -> Conclusion:
    """Judge an earlier generation, for a node whose copy is at least as new as those of these members.

    Any two members between them have every visible write, and the third can show none without them.
    """
    over = {member: each for member, each in standings.items() if each.is_over}
    sure = {member: each for member, each in over.items() if not each.may_lack_writes}
    if len(sure) >= 2:
        return Conclusion.WHOLE
    for holder in sure.keys() & replicas.switches:
        if sure[holder].is_decisive or (replicas.vote and replicas.vote.spares(holder, sure[holder])):
            return Conclusion.WHOLE
    if not over.keys() >= set(replicas.members):
        return Conclusion.OPEN
    return Conclusion.RECOVERED if replicas.is_short or sure != over else Conclusion.WHOLE
