"""Which earlier states a store has come from, so that a backup is replaced only by what continues it.

A count cannot tell. A store that is lost, put back from an old copy or restored from an earlier backup soon
counts further than the backup that has what it lacks. But it cannot do so without a new leader or a restore.
So each of those begins a stretch with a random name, and notes the commit at which the last stretch ended. A
backup is a store's past if it was taken in one of that store's stretches, and no later than its end.
"""

import secrets
from collections.abc import Mapping
from dataclasses import dataclass, replace

import msgspec

_KEY = "lineage"
_MOST_STRETCHES = 256


@dataclass(frozen=True, slots=True)
class Lineage:
    """`ended` has the name and the last commit of each earlier stretch, but for the first `forgotten`."""

    identity: str
    stretch: str
    ended: tuple[tuple[str, int], ...] = ()
    forgotten: int = 0

    def continues(self, earlier: "Lineage", *, commit: int, earlier_commit: int) -> bool:
        """Say whether a store at `commit` has been through what an earlier copy holds."""
        if earlier.identity != self.identity:
            return False
        if earlier.forgotten + len(earlier.ended) < self.forgotten:
            return True
        ends = dict([*self.ended, (self.stretch, commit)])
        return earlier.stretch in ends and earlier_commit <= ends[earlier.stretch]

    def has_had_the_stretch_of(self, earlier: "Lineage", *, commit: int) -> bool:
        """The same, except that a store which is still in that stretch may not have reached that `commit`."""
        return self.continues(earlier, commit=commit, earlier_commit=commit)


def of(stored: Mapping[str, bytes]) -> Lineage | None:
    """None for a store that no version which keeps a lineage has led."""
    return msgspec.msgpack.decode(stored[_KEY], type=Lineage) if _KEY in stored else None


def new_stretch(stored: Mapping[str, bytes], *, after_commit: int) -> dict[str, bytes]:
    """Return the change with which a leader or a restore takes over this ledger."""
    name = secrets.token_hex(8)
    if past := of(stored):
        ended = (*past.ended, (past.stretch, after_commit))
        kept = ended[-_MOST_STRETCHES:]
        lineage = replace(past, stretch=name, ended=kept, forgotten=past.forgotten + len(ended) - len(kept))
    else:
        lineage = Lineage(identity=name, stretch=name)
    return {_KEY: msgspec.msgpack.encode(lineage)}
