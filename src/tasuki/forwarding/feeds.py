"""How written entries reach the switches that run a segment, and when packets begin to meet them.

A switch keeps a *replica* of the writes for each bank that it runs. It can answer for any revision from its
`floor` up to `through`. The first segment gives each packet a revision, its *stamp*, and every later segment
looks its tables up as of that revision. So a write is first fed to all hosts that need it, and only then
stamped.
"""

from collections.abc import Iterator, Mapping
from typing import Protocol

import msgspec

from tasuki.entries import Space
from tasuki.forwarding.packets import REVISIONS

PIECE_BYTES = 1 << 20


class FeedRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What changed up to `revision`, since the record before. Each space has an encoded `ItemChange` list."""

    revision: int
    changes: Mapping[Space, bytes]

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.changes.values()))


class Feed(msgspec.Struct, frozen=True, array_like=True):
    """For one segment of one generation: all that concerns it after one revision and through another.

    With no `after` it only asks where the replica is. What is older than `floor` may be forgotten. Applying
    a feed twice, or late, does no harm.

    A large feed is sent in several `pieces`, each a feed with a slice of its records (see `piece_of`).
    """

    number: int
    generation: int
    segment: int
    after: int | None = None
    through: int = 0
    records: tuple[FeedRecord, ...] = ()
    floor: int = 0
    stamp: int = 0
    piece: int = 0
    pieces: int = 1


class Fed(msgspec.Struct, frozen=True, array_like=True):
    """A switch's answer to a feed. It names the segment's `tables` only if the feed had no `after`.

    With a `next_piece`, it has applied nothing yet, and only asks for that piece. If it `has_failed`, it
    could not apply all of the feed, and says only `through` which revision it has come.
    """

    number: int
    generation: int
    segment: int
    through: int
    stamp: int
    tables: tuple[str, ...] = ()
    next_piece: int | None = None
    has_failed: bool = False


def piece_of(feed: Feed, piece: int) -> Feed:
    """Return one piece of a feed. No message is then so long that other feeds and reports wait for it."""
    pieces = -(-sum(record.size_bytes for record in feed.records) // PIECE_BYTES)
    if pieces <= 1:
        return feed
    records, start = [], piece * PIECE_BYTES
    for record in feed.records:
        for space, encoded in record.changes.items():
            if -PIECE_BYTES < start < len(encoded):
                records.append(
                    FeedRecord(record.revision, {space: encoded[max(start, 0) : start + PIECE_BYTES]})
                )
            start -= len(encoded)
    return msgspec.structs.replace(feed, records=tuple(records), piece=piece, pieces=pieces)


class FeedAssembly:
    """Puts the feeds to one segment of one generation together again. A first piece always starts afresh."""

    def __init__(self) -> None:
        self._pieces: list[Feed] = []

    def add(self, feed: Feed) -> Feed | Fed:
        """Return the whole feed once its last piece has come, or else the answer that asks for the next."""
        if feed.piece == 0 or (self._pieces and self._pieces[0].number != feed.number):
            self._pieces = []
        if feed.piece == len(self._pieces):
            self._pieces.append(feed)
        if len(self._pieces) < feed.pieces:
            return Fed(feed.number, feed.generation, feed.segment, 0, 0, next_piece=len(self._pieces))
        pieces, self._pieces = self._pieces, []
        slices: dict[int, dict[Space, list[bytes]]] = {}
        for record in (record for piece in pieces for record in piece.records):
            for space, encoded in record.changes.items():
                slices.setdefault(record.revision, {}).setdefault(space, []).append(encoded)
        records = []
        for revision, spaces in slices.items():
            records.append(FeedRecord(revision, {space: b"".join(each) for space, each in spaces.items()}))
        return msgspec.structs.replace(feed, records=tuple(records), piece=0, pieces=1)


class BankReplica(Protocol):
    """A bank with its writes. Generations that run the same bank, with the same writes, share one replica."""

    through: int
    floor: int

    @property
    def tables(self) -> tuple[str, ...]: ...
    def clear(self) -> None: ...
    def apply(self, record: FeedRecord, /) -> Iterator[None]:
        """Give rows a new state from the record's revision on. It yields now and then, as that takes time."""

    def publish(self) -> Iterator[None]:
        """Put `through`, `floor` and the stamps in force, and forget what no packet may meet any more."""


class Stamping(Protocol):
    """One generation's use of a replica."""

    stamp: int

    @property
    def replica(self) -> BankReplica: ...


def choose_revision(carried: int, runner: Stamping, *, stamps: bool = True) -> int | None:
    """Return the revision that a packet meets, given the one it has. None if that has been forgotten."""
    through, half = runner.replica.through, REVISIONS // 2
    revision = through + (carried - through + half) % REVISIONS - half if carried else stamps * runner.stamp
    return revision if revision >= runner.replica.floor else None


def take_feed(feed: Feed, runner: Stamping) -> Iterator[Fed | None]:
    """Apply a feed in short steps, the last of which gives the answer. One feed at a time.

    `through` follows each record. So if one finds no room, a repeat of the feed applies no earlier one again.
    """
    replica = runner.replica
    if feed.after == 0 and 0 < replica.through < feed.floor:
        # The records that it lacks have been compacted, and so no longer say what was deleted.
        replica.through, replica.floor = 0, feed.floor
        yield from replica.publish()
        replica.clear()
    if feed.after is not None and feed.after <= replica.through:
        replica.floor = max(replica.floor, feed.floor)
        for record in feed.records:
            if record.revision > replica.through:
                yield from replica.apply(record)
                replica.through = record.revision
        replica.through = max(replica.through, feed.through)
        runner.stamp = max(runner.stamp, feed.stamp)
        yield from replica.publish()
    tables = replica.tables if feed.after is None else ()
    yield Fed(feed.number, feed.generation, feed.segment, replica.through, runner.stamp, tables)
