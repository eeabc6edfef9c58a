"""How situations and plans get to a worker and back, at little cost to the leader.

A worker keeps a **mirror** of the last situation that it was given, and is sent only the records that have
changed since. So the leader's work for a job grows with those changes, and not with the fabric. An unchanged
record also stays the same object in the worker, whose caches therefore hold.
"""

import weakref
from collections.abc import Mapping
from dataclasses import dataclass, fields
from multiprocessing.reduction import ForkingPickler
from typing import Any, NamedTuple, TypeVar, cast

import msgspec

from tasuki.place import Chain, Network, Occupancy, Placement, Routing
from tasuki.rollout import (
    OUTLINED_TABLES,
    ExplicitRoutes,
    Memory,
    Node,
    Observed,
    Policy,
    Release,
    RouteJob,
    Situation,
    State,
)
from tasuki.rollout.indexed import IndexedTable, differences

Table = TypeVar("Table", bound=dict[Any, Any])

_REPORTS, _CHARGES = "reports", "charges"


# Large records
#
# These consist of thousands of small ones, which MessagePack takes ten times faster than pickle. Each is
# encoded once, and decoded once by any process that still has it when it comes again.

_LARGE_RECORDS = (Chain, ExplicitRoutes, Node, Occupancy, Placement, RouteJob, Routing)

_encodings: dict[int, bytes] = {}
_decoded: weakref.WeakValueDictionary[tuple[type, bytes], Any] = weakref.WeakValueDictionary()
_encode = msgspec.msgpack.Encoder(enc_hook=lambda mapping: dict(mapping.items())).encode


def encoding_of(record: object) -> bytes:
    """Return a large record in MessagePack. It must never change."""
    if id(record) not in _encodings:
        _remember(record, _encode(record))
    return _encodings[id(record)]


def _decode(kind: type, encoded: bytes) -> object:
    record = _decoded.get((kind, encoded))
    if record is None:
        record = _decoded[kind, encoded] = msgspec.msgpack.decode(encoded, type=kind)
        _remember(record, encoded)
    return record


def _remember(record: object, encoded: bytes) -> None:
    _encodings[id(record)] = encoded
    weakref.finalize(record, _encodings.pop, id(record), None).atexit = False


def _pickle_encoded(record: object) -> tuple[Any, ...]:
    return _decode, (type(record), encoding_of(record))


def _pickle_fields(release: Release) -> tuple[Any, ...]:
    """Leave out what it caches, which another thread may be adding to."""
    return Release, tuple(getattr(release, each.name) for each in fields(Release))


for _kind in _LARGE_RECORDS:
    ForkingPickler.register(_kind, _pickle_encoded)
ForkingPickler.register(Release, _pickle_fields)


# Situations


class Changes(NamedTuple):
    """What turns one table into the next. `records` has None for one that is gone."""

    is_from_scratch: bool
    records: Mapping[Any, object]

    def applied_to(self, given: Table) -> Table:
        if not (self.is_from_scratch or self.records):
            return given
        table: Any = type(given)() if self.is_from_scratch else given.copy()
        for key, record in self.records.items():
            if record is None:
                del table[key]
            else:
                table[key] = record
        return cast(Table, table)


@dataclass(frozen=True, slots=True)
class Update:
    """What turns one situation into the next."""

    changes: Mapping[str, Changes]
    down: Mapping[str, float]
    serial: int
    now_s: float
    policy: Policy


class Sent:
    """The leader's note of what one worker's mirror holds."""

    def __init__(self) -> None:
        self.serial: int | None = None
        self._tables: dict[str, Mapping[Any, object]] = {}

    def update_to(self, outline: Situation) -> Update:
        """Work out what the mirror lacks, and take it as sent."""
        tables = {name: getattr(outline.state, name) for name in OUTLINED_TABLES}
        tables[_REPORTS] = outline.observed.reports
        changes = {name: self._changes_to(name, table) for name, table in tables.items()}
        self.serial = outline.state.serial
        return Update(changes, outline.observed.down, self.serial, outline.now_s, outline.policy)

    def update_charges_to(self, charges: Mapping[str, Occupancy]) -> Changes:
        """The same for a router, which needs only these."""
        return self._changes_to(_CHARGES, charges)

    def _changes_to(self, name: str, table: Mapping[Any, object]) -> Changes:
        old, self._tables[name] = self._tables.get(name), table.copy() if isinstance(table, dict) else table
        return Changes(old is None, differences(old or {}, table))

    def forget(self) -> None:
        """After a job has failed, nobody knows how far its update came."""
        self._tables, self.serial = {}, None


class Mirror:
    """A worker's copy of the leader's situation."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._state = State()
        self._reports = IndexedTable[str, Any]()
        self._charges = IndexedTable[str, Occupancy]()
        self._memory = Memory()

    def charges_after(self, changes: Changes) -> Mapping[str, Occupancy]:
        self._charges = changes.applied_to(self._charges)
        return self._charges

    def after(self, update: Update) -> Situation:
        tables = {
            name: update.changes[name].applied_to(getattr(self._state, name)) for name in OUTLINED_TABLES
        }
        state, reports = State(update.serial, **tables), update.changes[_REPORTS].applied_to(self._reports)
        if list(state.generations) != sorted(state.generations):
            # One can return, if the last situation was a trial. They must be in the order of their age.
            state.generations = type(state.generations)(sorted(state.generations.items()))
        self._state, self._reports = state, reports
        self._memory.faults.clear()
        observed = Observed(reports=reports, outlines=reports, down=update.down)
        return Situation(self._network, state, observed, update.now_s, update.policy, self._memory)
