"""The planner's state as keys and values: one key for each record, so a step writes only what it changed."""

import typing
from collections.abc import Mapping

import msgspec

from tasuki.rollout import TABLES, State
from tasuki.rollout.hardware.records import Machine, Topology

_SERIAL = "serial"


def _key_and_record(table: type) -> tuple[typing.Any, ...]:
    """Return the types in a table, which is a dictionary or a subclass of one."""
    return typing.get_args(table) or typing.get_args(vars(table)["__orig_bases__"][0])


_TYPES = {
    name: _key_and_record(hint) for name, hint in typing.get_type_hints(State).items() if name in TABLES
}
_DECODERS = {name: msgspec.msgpack.Decoder(record) for name, (_, record) in _TYPES.items()}


def serial_of(stored: Mapping[str, bytes]) -> int:
    return int(stored.get(_SERIAL, 0))


def topology_of(stored: Mapping[str, bytes]) -> Topology | None:
    return load_state({key: value for key, value in stored.items() if key.startswith("topologies/")}).topology


def machines_of(stored: Mapping[str, bytes]) -> dict[str, Machine]:
    return load_state({key: value for key, value in stored.items() if key.startswith("machines/")}).machines


def load_state(stored: Mapping[str, bytes]) -> State:
    state = State(serial=serial_of(stored))
    rows = [(*key.partition("/"), value) for key, value in stored.items() if "/" in key]
    for table, key, value in sorted((table, _TYPES[table][0](key), value) for table, _, key, value in rows):
        getattr(state, table)[key] = _DECODERS[table].decode(value)
    return state


def changes(before: State, after: State) -> dict[str, bytes | None]:
    found: dict[str, bytes | None] = {_SERIAL: b"%d" % after.serial}
    for table in sorted(after.changed_tables(before)):
        old, new = getattr(before, table), getattr(after, table)
        found.update((f"{table}/{key}", None) for key in old.keys() - new.keys())
        found.update(
            (f"{table}/{k}", msgspec.msgpack.encode(v)) for k, v in new.items() if old.get(k) is not v
        )
    return found
