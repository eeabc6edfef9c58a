"""The parts of an entries file that shape the program itself, so that to change them is to change it."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from tasuki.p4.faults import Document, Place, Value, decode
from tasuki.p4.metering.rates import MeterEntry

Member = Value | list[Value]
"""Of a value set: one value for each key of the select that uses it."""


class ValueSetEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    value_set: str
    members: list[Member]


class _File(msgspec.Struct):
    meter_entries: list[MeterEntry] = []
    value_set_entries: list[ValueSetEntry] = []


@dataclass(frozen=True, slots=True)
class Settings:
    """Which meters can have rates, and the members of each value set."""

    rated_meters: tuple[str, ...]
    value_sets: Mapping[str, list[Member]]

    def encode(self) -> bytes:
        """Equal settings give equal bytes, and none give no bytes."""
        return msgspec.json.encode(self, order="sorted") if self.rated_meters or self.value_sets else b""


def read_settings(entries: Document | None) -> Settings:
    with Place("entries"):
        file = _File() if entries is None else decode(entries, _File)
    value_sets: dict[str, list[Member]] = {}
    for entry in file.value_set_entries:
        value_sets.setdefault(entry.value_set, []).extend(entry.members)
    return Settings(tuple(sorted({entry.meter for entry in file.meter_entries})), value_sets)
