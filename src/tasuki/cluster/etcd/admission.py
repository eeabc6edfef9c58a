"""When a member whose disk may be empty or old can vote again.

Raft counts on a member to remember what it acknowledged. Let A and B hold a write that C lacks. If B
comes back without it while A is down, then B and C elect a leader that has never heard of it.

Nothing on a disk shows that it is old. So a member is in doubt whenever its supervisor did not watch the
disk lie untouched, and while in doubt it does not run. With one bad disk among three, every acknowledged
write is on one of the other two, and so in the longest log. A member in doubt may run as soon as no pair
that it could be part of lacks a write:

1. Both other members have answered a linearizable read since it went down. Each then holds every write.
2. Or its own log is the longest.
3. Or its log is the second longest, and the shortest is held back too. It can then pair only with the
   longest, and catches up from it. The shortest follows by rule 1.
4. Or a third member keeps crashing as it starts, and the other two lack nothing that it has. A crash is no
   proof of a bad disk, since a port may be taken. So one of the two must have a log at least as long as the
   crashing member's.
5. Or the files of that third member are seen to be damaged. Then it has the one bad disk, and the other two
   hold every write between them. Its log is still consulted: if it shows a commit that both lack, they wait.

A member that rule 4 or 5 passes over is held back in turn, unless its log is the longest and undamaged.

The first rule is for a single member's return, and `member` applies it. The other rules, in this module, are
for a restart of all three. While a member moves, `seats` says which machine speaks for it.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from tasuki.cluster.etcd.wal import LogPosition

_FIRST_ELECTED_TERM = 2


@dataclass(frozen=True, slots=True)
class Roster:
    """The URLs of the `peers` in etcd's membership, and of those that were seen in it and have `left`."""

    peers: frozenset[str] = frozenset()
    left: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class MemberStanding:
    """What a member's supervisor says of it.

    `is_failing` says that it keeps crashing. If its files are damaged as well, `committed_before_damage` is
    the last entry that its log shows to be committed. A supervisor of Tasuki 0.5.0 tells no `roster`.
    """

    position: LogPosition
    in_doubt: bool
    is_failing: bool = False
    committed_before_damage: LogPosition | None = None
    roster: Roster | None = None

    @property
    def has_had_a_leader(self) -> bool:
        return self.position.term >= _FIRST_ELECTED_TERM


VACANT = MemberStanding(LogPosition(index=-1), in_doubt=True)
"""Stands for a member between two seats. It cannot run, so it ranks below an empty disk."""


def may_vote(name: str, standings: Mapping[str, MemberStanding]) -> bool:
    """Given the standings of all three."""
    if not any(standing.has_had_a_leader for standing in standings.values()):
        return True
    shortest, second, longest = sorted(standings, key=lambda member: (standings[member].position, member))
    has_longest_log = standings[name].position == standings[longest].position
    passed_over = _passed_over(standings)
    if name == passed_over:
        return has_longest_log and standings[name].committed_before_damage is None
    if passed_over or has_longest_log:
        return True
    return name == second and standings[shortest].in_doubt


def _passed_over(standings: Mapping[str, MemberStanding]) -> str | None:
    """Return the member, if any, without which the other two may vote (rules 4 and 5)."""
    failing = [name for name, standing in standings.items() if standing.is_failing]
    if len(failing) != 1:
        return None
    its_own = standings[failing[0]]
    others = [standing for standing in standings.values() if not standing.is_failing]
    if not all(other.has_had_a_leader for other in others):
        return None
    needed = its_own.committed_before_damage or its_own.position
    return failing[0] if any(other.position >= needed for other in others) else None
