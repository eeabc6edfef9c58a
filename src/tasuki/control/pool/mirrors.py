"""Sends situations and plans to a worker and back, at little cost to the leader.

A worker keeps a **mirror** of the last situation that it was given, and is sent only the records that have
changed since. So the leader's work for a job grows with those changes, and not with the fabric. An unchanged
record also stays the same object in the worker, whose caches therefore stay valid.
"""

import weakref
from collections.abc import Mapping
from dataclasses import fields, replace
from multiprocessing.reduction import ForkingPickler
from typing import Any, NamedTuple, TypeVar, cast

import msgspec

from tasuki.place import Chain, Network, Occupancy, Placement, Routing
from tasuki.rollout import (
    OUTLINED_TABLES,
    Build,
    Deployment,
    ExplicitRoutes,
    Generation,
    Memory,
    NodeRecord,
    Observed,
    Policy,
    Release,
    RouteJob,
    Situation,
    State,
)
from tasuki.rollout.model.generation_records import Absence, Ride
from tasuki.rollout.model.indexed import IndexedTable, differences

Table = TypeVar("Table", bound=dict[Any, Any])

_REPORTS, _CHARGES = "reports", "charges"


# Large records
#
# These consist of thousands of small ones, which MessagePack takes ten times faster than pickle. Each is
# encoded once, and decoded once by any process that still has it when it comes again.

_LARGE_RECORDS = (Chain, ExplicitRoutes, NodeRecord, Occupancy, Placement, RouteJob, Routing)
_FREQUENT_RECORDS: Mapping[type, list[str]] = {
    kind: [each.name for each in fields(kind)]
    for kind in (Absence, Build, Deployment, Generation, Release, Ride)
}
"""The names of their fields."""

_encodings: dict[int, bytes] = {}
_decoded: weakref.WeakValueDictionary[tuple[type, bytes], Any] = weakref.WeakValueDictionary()
_encode = msgspec.msgpack.Encoder(enc_hook=lambda mapping: dict(mapping.items())).encode


def encoding_of(record: object) -> bytes:
    """Return a large record in MessagePack. The record must be immutable."""
    if id(record) not in _encodings:
        _remember(record, _encode(record.folded() if isinstance(record, Routing) else record))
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


def _pickle_fields(record: object) -> tuple[Any, ...]:
    """Pickle a record quickly, and without its cached properties, which another thread may be adding to."""
    return type(record), tuple(map(record.__getattribute__, _FREQUENT_RECORDS[type(record)]))


for _kind in _LARGE_RECORDS:
    ForkingPickler.register(_kind, _pickle_encoded)
for _frequent_kind in _FREQUENT_RECORDS:
    ForkingPickler.register(_frequent_kind, _pickle_fields)


# Situations


class _Fields(dict[str, object]):
    """The changed fields of a record, so that a generation's routes are not resent with each stage."""


def _briefly(old: object, new: object) -> object:
    if not (isinstance(old, Generation | Release) and isinstance(new, type(old))):
        return new
    before, after = vars(old), vars(new)
    return _Fields(
        {name: after[name] for name in _FREQUENT_RECORDS[type(old)] if after[name] is not before[name]}
    )


class Changes(NamedTuple):
    """The difference between two versions of a table. `records` has None for a deleted record."""

    is_from_scratch: bool
    records: Mapping[Any, object]

    def applied_to(self, given: Table) -> Table:
        if not (self.is_from_scratch or self.records):
            return given
        table: Any = type(given)() if self.is_from_scratch else given.copy()
        for key, record in self.records.items():
            if record is None:
                del table[key]
            elif isinstance(record, _Fields):
                table[key] = replace(table[key], **record)
            else:
                table[key] = record
        return cast(Table, table)


class MirrorUpdate(NamedTuple):
    """The difference between two situations. Unchanged tables and an unchanged policy are left out."""

    changes: Mapping[str, Changes]
    down: Mapping[str, float]
    serial: int
    now_s: float
    policy: Policy | None


class Sent:
    """The leader's note of what one worker's mirror holds."""

    def __init__(self) -> None:
        self.serial: int | None = None
        self._policy: Policy | None = None
        self._tables: dict[str, Mapping[Any, object]] = {}

    def update_to(self, outline: Situation) -> MirrorUpdate:
        """Work out what the mirror lacks, and take it as sent."""
        tables = {name: getattr(outline.state, name) for name in OUTLINED_TABLES}
        tables[_REPORTS] = outline.observed.reports
        changes = {name: self._changes_to(name, table) for name, table in tables.items()}
        changes = {name: each for name, each in changes.items() if each.is_from_scratch or each.records}
        policy = None if outline.policy is self._policy else outline.policy
        self.serial, self._policy = outline.state.serial, outline.policy
        return MirrorUpdate(changes, outline.observed.down, self.serial, outline.now_s, policy)

    def update_charges_to(self, charges: Mapping[str, Occupancy]) -> Changes:
        """Return the update for a router, which needs only the charges."""
        return self._changes_to(_CHARGES, charges)

    def _changes_to(self, name: str, table: Mapping[Any, object]) -> Changes:
        old = self._tables.get(name)
        self._tables[name] = table.snapshot if isinstance(table, IndexedTable) else dict(table)
        if old is None:
            return Changes(is_from_scratch=True, records=dict(table))
        records = {key: _briefly(old.get(key), new) for key, new in differences(old, table).items()}
        return Changes(is_from_scratch=False, records=records)

    def forget(self) -> None:
        """Forget what the worker was sent. After a failed job, it may have only part of the update."""
        self._tables, self.serial, self._policy = {}, None, None


class Mirror:
    """A worker's copy of the leader's situation."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._state = State()
        self._reports = IndexedTable[str, Any]()
        self._charges = IndexedTable[str, Occupancy]()
        self._memory = Memory()
        self._policy = Policy()

    def charges_after(self, changes: Changes) -> Mapping[str, Occupancy]:
        self._charges = changes.applied_to(self._charges)
        return self._charges

    def after(self, update: MirrorUpdate) -> Situation:
        tables: dict[str, Any] = {
            _REPORTS: self._reports,
            **{name: getattr(self._state, name) for name in OUTLINED_TABLES},
        }
        tables.update({name: changes.applied_to(tables[name]) for name, changes in update.changes.items()})
        reports, self._policy = tables.pop(_REPORTS), update.policy or self._policy
        state = State(update.serial, **tables)
        if list(state.generations) != sorted(state.generations):
            # A removed generation can reappear, if the last situation was a draft. Generations must be in
            # order of age.
            state.generations = type(state.generations)(sorted(state.generations.items()))
        self._state, self._reports = state, reports
        self._memory.faults.clear()
        observed = Observed(reports=reports, outlines=reports, down=update.down)
        return Situation(self._network, state, observed, update.now_s, self._policy, self._memory)
