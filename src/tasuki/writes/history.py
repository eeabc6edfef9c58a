"""Bounds the superseded rows that a tenant's switches keep for packets on their way.

A deployment's *history* is what it has written since its switches last forgot anything. They forget what has
been live for 30 s, and at the promised rate of writes that would be about a gigabyte. So two things bound it.

**A large history is forgotten as soon as no packet can need it.** The writer notes the live revision and the
newest committed generation, and asks for new routes. A packet with an older revision is in that generation
or an earlier one, or in a later one that resumes it. Once all of those have closed, there is none.
A history of any size is forgotten in that way if a switch lacks room for a write, as a stock one soon does.

**A tenant whose histories are full waits** before its next write. That bounds them also while routes cannot
close. Writes that only make a table larger are entries, and no history.
"""

from collections import Counter, deque
from collections.abc import Sequence, Set
from dataclasses import dataclass, field

from tasuki.forwarding import Deliver, Resume, RouteEntry, Run
from tasuki.rollout import Generation, Stage

MOST_HISTORY_BYTES = 192 << 20
"""For one tenant. It may be passed by one write."""
_LARGE_SHARE, _LOT_SHARE = 1 / 3, 1 / 1000


@dataclass(slots=True)
class _WriteHistory:
    """`lots` has the last revision and the size of each run of writes.

    No packet is older than `floor` once the generations up to `last_generation` have closed.
    """

    owner: str
    lots: deque[tuple[int, int]] = field(default_factory=deque)
    size_bytes: int = 0
    floor: int = 0
    last_generation: int | None = None


def needs_no_history(old: Generation, racks: Set[str]) -> bool:
    """Say whether a generation stays only for the counts of silent nodes, perhaps for ever.

    Those are switches that were given up, or `racks`, which have no packet that is between two segments.
    """
    return old.stage is Stage.CLOSED and (bool(old.fenced) or old.unheard <= racks)


class Histories:
    """One leader's account, by deployment. What earlier leaders wrote is forgotten by its age."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._histories: dict[str, _WriteHistory] = {}
        self._bytes: Counter[str] = Counter()  # By owner.
        self.large: dict[str, None] = {}
        """The deployments whose histories are being forgotten early."""

    def note(self, deployment: str, owner: str, revision: int, size_bytes: int) -> None:
        history = self._histories.setdefault(deployment, _WriteHistory(owner))
        is_last_small = history.lots and history.lots[-1][1] < _LOT_SHARE * self._most_bytes
        history.lots.append((revision, size_bytes + (history.lots.pop()[1] if is_last_small else 0)))
        history.size_bytes += size_bytes
        self._bytes[owner] += size_bytes
        self._review(owner)

    def is_full(self, owner: str) -> bool:
        return self._bytes[owner] >= self._most_bytes

    def forget(self, deployment: str, floor: float) -> None:
        """Take in that a deployment's log is as compact as it is worth, up to a revision."""
        if (history := self._histories.get(deployment)) is None:
            return
        while history.lots and history.lots[0][0] <= floor:
            _, size_bytes = history.lots.popleft()
            history.size_bytes -= size_bytes
            self._bytes[history.owner] -= size_bytes
        if history.floor <= floor:
            history.floor, history.last_generation = 0, None
            self.large.pop(deployment, None)
        if not history.lots:
            del self._histories[deployment]
            self.large.pop(deployment, None)
        self._review(history.owner)

    def follow(
        self,
        deployment: str,
        generations: Sequence[Generation],
        live: int,
        racks: Set[str],
        *,
        lacks_room: bool = False,
    ) -> int:
        """Take in each state before any node hears of it. Return a revision that no packet is below."""
        committed = [each for each in generations if each.stage is not Stage.PENDING]
        if lacks_room and deployment in self._histories:
            self.large[deployment] = None
        if deployment not in self.large or not committed:
            return 0
        history = self._histories[deployment]
        if not history.floor and (lacks_room or live >= history.lots[0][0]):
            history.floor, history.last_generation = live, committed[-1].number
        if (last := history.last_generation) is not None:
            last = max([last, *(each.number for each in committed if each.number > last and _resumes(each))])
            is_open = any(each.number <= last and not needs_no_history(each, racks) for each in committed)
            history.last_generation = last if is_open else None
        return history.floor if history.last_generation is None else 0

    def to_replace(self) -> frozenset[int]:
        """Return the generations whose closing is awaited."""
        return frozenset(filter(None, (self._histories[name].last_generation for name in self.large)))

    def _review(self, owner: str) -> None:
        """Choose an owner's largest history, so that its deployments cause new routes one at a time."""
        if self._bytes[owner] < _LARGE_SHARE * self._most_bytes:
            return
        if not any(self._histories[name].owner == owner for name in self.large):
            own = {name: each.size_bytes for name, each in self._histories.items() if each.owner == owner}
            self.large[max(own, key=own.__getitem__)] = None


def _resumes(generation: Generation) -> bool:
    """Say whether it resumes packets that may have a segment still to run."""
    entries = generation.routing.entries

    def only_delivers(entry: RouteEntry) -> bool:
        if isinstance(entry.action, Deliver | Run):
            return isinstance(entry.action, Deliver)
        hops = entry.groups.get(0, ())
        return bool(hops) and all(only_delivers(entries[hop.node][hop.entry]) for hop in hops)

    resuming = (each for of_node in entries.values() for each in of_node if isinstance(each.action, Resume))
    return not all(map(only_delivers, resuming))
