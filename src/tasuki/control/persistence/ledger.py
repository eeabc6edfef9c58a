"""The planner's state as keys and values: one key for each record, so a step writes only what it changed.

A tally changes with every packet count. Its `counters` seldom do, and may be huge, so they are kept apart.
"""

import typing
from collections.abc import Mapping

import msgspec
from msgspec import structs

from tasuki.control.pool.mirrors import encoding_of
from tasuki.rollout import TABLES, Generation, State
from tasuki.rollout.model.count_records import Tally
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.records import Topology

_SERIAL = "serial"
_IDLE_COUNTS = "idle_counts"
_CLOCK_ORIGIN = "clock_origins/programs"


def _key_and_record(table: type) -> tuple[typing.Any, ...]:
    """Return the types in a table, which is a dictionary or a subclass of one."""
    return typing.get_args(table) or typing.get_args(vars(table)["__orig_bases__"][0])


_TYPES = {
    name: _key_and_record(hint) for name, hint in typing.get_type_hints(State).items() if name in TABLES
}
_DECODERS = {name: msgspec.msgpack.Decoder(record) for name, (_, record) in _TYPES.items()}
_decode_idle_counts = msgspec.msgpack.Decoder(typing.get_type_hints(Tally)["counters"]).decode


def serial_of(stored: Mapping[str, bytes]) -> int:
    return int(stored.get(_SERIAL, 0))


def topology_of(stored: Mapping[str, bytes]) -> Topology | None:
    return load_state({key: value for key, value in stored.items() if key.startswith("topologies/")}).topology


def first_clock_origin(stored: Mapping[str, bytes], origin_us: int) -> dict[str, bytes]:
    """Return the change that gives a ledger this `State.clock_origin_us`, unless it has one."""
    return {} if _CLOCK_ORIGIN in stored else {_CLOCK_ORIGIN: _encode(origin_us)}


def load_state(stored: Mapping[str, bytes]) -> State:
    state = State(serial=serial_of(stored))
    rows = [(*key.partition("/"), value) for key, value in stored.items() if "/" in key]
    rows = [row for row in rows if row[0] != _IDLE_COUNTS]
    for table, key, value in sorted((table, _TYPES[table][0](key), value) for table, _, key, value in rows):
        getattr(state, table)[key] = _DECODERS[table].decode(value)
    for node, tally in list(state.tallies.items()):
        if counts := stored.get(f"{_IDLE_COUNTS}/{node}"):
            state.tallies[node] = structs.replace(tally, counters=_decode_idle_counts(counts))
    return state


def changes(before: State, after: State) -> dict[str, bytes | None]:
    found: dict[str, bytes | None] = {_SERIAL: b"%d" % after.serial}
    for table in sorted(after.changed_tables(before)):
        changed = differences(getattr(before, table), getattr(after, table))
        found.update((f"{table}/{k}", None if v is None else _encode(v)) for k, v in changed.items())
        if table == "tallies":
            found.update(_changed_idle_counts(before.tallies, changed))
    return found


def _encode(record: object) -> bytes:
    if isinstance(record, Tally) and record.counters:
        record = structs.replace(record, counters={})
    elif isinstance(record, Generation):  # It is stored at each stage, with the routes that a worker encoded.
        record = {**vars(record), "routing": msgspec.Raw(encoding_of(record.routing))}
    return msgspec.msgpack.encode(record)


def _changed_idle_counts(
    old: Mapping[str, Tally], changed: Mapping[str, Tally | None]
) -> dict[str, bytes | None]:
    found: dict[str, bytes | None] = {}
    for node, new in changed.items():
        before, after = (tally.counters if tally else {} for tally in (old.get(node), new))
        if before != after:
            found[f"{_IDLE_COUNTS}/{node}"] = msgspec.msgpack.encode(after) if after else None
    return found
