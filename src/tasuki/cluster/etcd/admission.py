"""When a member whose disk may be empty or old can vote again.

Raft counts on a member to remember what it acknowledged. Let A and B hold a write that C lacks. If B
comes back without it while A is down, then B and C elect a leader that has never heard of it.

Nothing on a disk shows that it is old. So a member is in doubt whenever its supervisor did not watch the
disk lie untouched, and while in doubt it does not run. With one bad disk among three, every acknowledged
write is on one of the other two, and so in the longest log. A member in doubt may run as soon as no pair
that it could be part of lacks a write:

1. Both others have answered a linearizable read since it went down. Each then holds every write.
2. Or its own log is the longest.
3. Or its log is the second longest, and the shortest is held back too. It can then pair only with the
   longest, and catches up from it. The shortest follows by rule 1.
4. Or a third member keeps crashing as it starts. That one has the bad disk, so the other two hold every write
   between them. It returns by rule 1 alone.

The first rule is for a single member's return, and `member` applies it. The others, here, are for a
restart of all three.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from tasuki.cluster.etcd.wal import LogPosition

_FIRST_ELECTED_TERM = 2


@dataclass(frozen=True, slots=True)
class Standing:
    """What a member's supervisor says of it."""

    position: LogPosition
    in_doubt: bool
    is_failing: bool = False

    @property
    def has_had_a_leader(self) -> bool:
        return self.position.term >= _FIRST_ELECTED_TERM


def may_vote(name: str, standings: Mapping[str, Standing]) -> bool:
    """Given the standings of all three."""
    if not any(standing.has_had_a_leader for standing in standings.values()):
        return True
    sound = [member for member, standing in standings.items() if not standing.is_failing]
    if len(sound) == len(standings) - 1 and all(standings[member].has_had_a_leader for member in sound):
        return name in sound
    shortest, second, longest = sorted(standings, key=lambda member: (standings[member].position, member))
    if standings[name].position == standings[longest].position:
        return True
    return name == second and standings[shortest].in_doubt
