"""What a node writes ahead of its registers, so that its next process has them.

    **A member logs each change of its cells, its standing or its vote before anything relies on it.**

A receipt relies on it, and so does a packet that leaves a gate. So a whole log has all that its member must
have: the node's next process is that member, and is over. A log that may have lost its end, as in a loss of
power, still has the cells of some stamp. But its member may have had later writes, and counts for no
conclusion: see `terms.py`.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any, Protocol

import msgspec

from tasuki.forwarding.fast_path import SyncSignals
from tasuki.forwarding.messages import CellsUpdate
from tasuki.forwarding.snapshots import Snapshot
from tasuki.forwarding.terms import Standing, Vote


class Membership(msgspec.Struct, frozen=True):
    """A node's part in one register, by generation."""

    register: str
    standings: Mapping[int, Standing] = {}
    votes: Mapping[int, Vote] = {}
    is_dropped: bool = False

    def after_a_crash(self, *, is_log_whole: bool) -> "Membership":
        """Return what is true once the process has ended."""
        standings = {n: _ended(each, may_lack_writes=not is_log_whole) for n, each in self.standings.items()}
        votes = {
            n: replace(each, is_final=True) for n, each in self.votes.items() if is_log_whole or each.is_final
        }
        return Membership(self.register, standings, votes)


def _ended(standing: Standing, *, may_lack_writes: bool) -> Standing:
    if standing.is_over:
        return standing
    return replace(standing, is_running=False, is_over=True, may_lack_writes=may_lack_writes)


Record = tuple[CellsUpdate, ...] | Membership
"""Updates in one record are one packet's, or one export's, and outlast a crash together or not at all."""


class SavedCopy(msgspec.Struct, frozen=True):
    snapshot: Snapshot
    membership: Membership
    recovered_in: int = 0


Checkpoint = tuple[SavedCopy, ...]
"""All of a node's copies at one moment. It stands for every record before that moment."""


class WriteAheadLog(Protocol):
    @property
    def ring(self) -> Any:
        """What a fast path appends its updates to, if anything."""

    @property
    def signals(self) -> SyncSignals | None:
        """How a fast path waits for syncs, if it has to."""

    @property
    def end(self) -> int:
        """The position after the last record. It never falls."""

    def holds_up(self, position: int, /) -> bool:
        """Say whether what relies on the records before a position must still wait for the disk."""

    def note_stall(self) -> None:
        """Hold nothing up until the disk has finished a sync."""

    def append(self, record: Record, /) -> None:
        """Return once the record would outlast this process."""

    def after_sync(self, callback: Callable[[], None], /) -> None:
        """Call back, in a turn of the node, once the disk has all records so far or has refused them."""

    @property
    def is_failing(self) -> bool:
        """Whether the disk has refused records, and has yet to take a checkpoint in their place."""

    def after_mending(self, callback: Callable[[], None], /) -> None:
        """Call back as `after_sync` does, once the log is no longer failing."""


class NoLog:
    """For a node with no disk, and for meters' buckets and stashes, which are not worth a log."""

    ring, signals, end, is_failing = None, None, 0, False

    def holds_up(self, _position: int, /) -> bool:
        return False

    def note_stall(self) -> None:
        pass

    def append(self, _record: Record, /) -> None:
        pass

    def after_sync(self, callback: Callable[[], None], /) -> None:
        callback()

    after_mending = after_sync


NO_LOG = NoLog()
