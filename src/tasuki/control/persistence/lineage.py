"""Tracks a store's history, so that a backup is overwritten only by a later state of the same store.

A commit count is not enough. A store that is lost, replaced by an old copy or restored from an earlier backup
soon has a higher count than a backup whose data it lacks. But that always involves a new leader or a restore.
So each new leader and each restore begins a *stretch* with a random name, and records the commit at which the
previous stretch ended. A backup is an ancestor of a store if it was taken in one of the store's stretches, no
later than that stretch's end.
"""

import secrets
from collections.abc import Mapping
from dataclasses import dataclass, replace

import msgspec

_KEY = "lineage"
_TO_ITS_END = (1 << 63) - 1


@dataclass(frozen=True, slots=True)
class Lineage:
    """`ended` has the name and the last commit of each earlier stretch.

    None is ever dropped, since a backup of any age may have to be judged. Tasuki 0.5.0 kept the last 256.
    `undone` has the stretches that the store has been through, and that a restore has taken back.
    """

    identity: str
    stretch: str
    ended: tuple[tuple[str, int], ...] = ()
    undone: tuple[tuple[str, int], ...] = ()

    def continues(self, earlier: "Lineage", *, commit: int, earlier_commit: int) -> bool:
        """Say whether a store at `commit` has been through what an earlier copy holds."""
        if earlier.identity != self.identity:
            return False
        ends = dict([*self.ended, (self.stretch, commit)])
        return earlier.stretch in ends and earlier_commit <= ends[earlier.stretch]

    def has_had_the_stretch_of(self, earlier: "Lineage", *, commit: int) -> bool:
        """Like `continues`, but a store that is still in that stretch need not have reached `commit`."""
        return self.continues(earlier, commit=commit, earlier_commit=commit)

    def has_undone(self, earlier: "Lineage", *, commit: int) -> bool:
        """Say whether a store had been through what a copy holds, before an earlier copy was restored."""
        return earlier.identity == self.identity and commit <= dict(self.undone).get(earlier.stretch, -1)


def of(stored: Mapping[str, bytes]) -> Lineage | None:
    """Read a store's lineage. It is None if no version that keeps lineages has led the store."""
    return msgspec.msgpack.decode(stored[_KEY], type=Lineage) if _KEY in stored else None


def new_stretch(
    stored: Mapping[str, bytes], *, after_commit: int, replaced: Lineage | None = None
) -> dict[str, bytes]:
    """Return the change with which a leader or a restore takes over this ledger.

    A restore gives the lineage that is `replaced`, whose last stretch ends there.
    """
    name = secrets.token_hex(8)
    if past := of(stored):
        lineage = replace(past, stretch=name, ended=(*past.ended, (past.stretch, after_commit)))
        if replaced and replaced.identity == past.identity:
            passed = {*replaced.undone, *replaced.ended, (replaced.stretch, _TO_ITS_END)}
            lineage = replace(lineage, undone=tuple(sorted(passed.difference(lineage.ended))))
    else:
        lineage = Lineage(identity=name, stretch=name)
    return {_KEY: msgspec.msgpack.encode(lineage)}
