"""The parts of an entries file that affect how the program is built, so changing them is an edit."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec

from tasuki.p4.digests import DigestEntry
from tasuki.p4.faults import Document, ErrorContext, Value, decode, encoded
from tasuki.p4.limits import MAX_DEPLOYMENT_BYTES
from tasuki.p4.metering.rates import MeterEntry
from tasuki.values.memo import recall

Member = Value | list[Value]
"""A member of a value set: one value for each key of the select that uses it."""


class ValueSetEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    value_set: str
    members: list[Member]


class CrcEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`calculation` is p4c's name for a call of `hash`, or the name of an action selector."""

    calculation: str
    polynomial: Value
    initial_remainder: Value = 0
    final_xor_value: Value = 0
    data_reflected: bool = False
    remainder_reflected: bool = False


class SettingsFile(msgspec.Struct):
    """The keys of an entries file that name settings."""

    meter_entries: list[MeterEntry] = []
    digest_entries: list[DigestEntry] = []
    value_set_entries: list[ValueSetEntry] = []
    crc_entries: list[CrcEntry] = []


class _MeteredRow(msgspec.Struct, gc=False):
    table: str = ""
    meter_config: dict[str, object] | None = None


class _ChunkedRows(msgspec.Struct):
    """What a stored file has in place of many rows."""

    rated_tables: list[str]


class _FileWithRows(SettingsFile):
    table_entries: list[_MeteredRow] | _ChunkedRows = []

    @property
    def rated_tables(self) -> frozenset[str]:
        if isinstance(self.table_entries, _ChunkedRows):
            return frozenset(self.table_entries.rated_tables)
        return frozenset(row.table for row in self.table_entries if row.meter_config is not None)


@dataclass(frozen=True, slots=True)
class Settings:
    """Which meters can have rates, which digests can be sent, and what value sets and CRCs are given.

    The direct meters of `rated_tables` can have rates too, since some row gives them one.
    """

    rated_meters: frozenset[str] = frozenset()
    rated_tables: frozenset[str] = frozenset()
    digests: frozenset[str] = frozenset()
    value_sets: Mapping[str, list[Member]] = field(default_factory=dict)
    crcs: Mapping[str, CrcEntry] = field(default_factory=dict)

    def encode(self) -> bytes:
        """Encode the settings. Equal settings give equal bytes, and empty settings give no bytes."""
        return b"" if self == Settings() else msgspec.json.encode(self, order="sorted")

    def overridden_by(self, later: "Settings") -> "Settings":
        return Settings(
            self.rated_meters | later.rated_meters,
            self.rated_tables | later.rated_tables,
            self.digests | later.digests,
            {**self.value_sets, **later.value_sets},
            {**self.crcs, **later.crcs},
        )

    def changed_since(self, file: "Settings") -> "Settings":
        """Return what a controller has added to a file's settings, or set otherwise. It cannot set a CRC."""
        return Settings(
            rated_meters=self.rated_meters - file.rated_meters,
            digests=self.digests - file.digests,
            value_sets={n: each for n, each in self.value_sets.items() if each != file.value_sets.get(n, [])},
        )

    def kept_by_a_merge(self, last_file: "Settings", file: "Settings") -> "Settings":
        """Return what a controller has changed, but for the value sets that the file has changed too."""
        changed, old, new = self.changed_since(last_file), last_file.value_sets, file.value_sets
        kept = {name: each for name, each in changed.value_sets.items() if old.get(name) == new.get(name)}
        return replace(changed, value_sets=kept)

    def as_file(self) -> SettingsFile:
        """Return entries that have these settings, but for `rated_tables`, and that turn nothing on."""
        return SettingsFile(
            [MeterEntry(name) for name in sorted(self.rated_meters)],
            [DigestEntry(name, None) for name in sorted(self.digests)],
            [ValueSetEntry(name, members) for name, members in sorted(self.value_sets.items())],
            [self.crcs[name] for name in sorted(self.crcs)],
        )


def read_settings(entries: Document | None) -> Settings:
    if entries is None:
        return Settings()
    with ErrorContext("entries"):
        text = encoded(entries, MAX_DEPLOYMENT_BYTES)
        return recall("settings", (), text, partial(_settings_in, text), size_bytes=len(text))


def _settings_in(entries: bytes) -> Settings:
    file = decode(entries, _FileWithRows, MAX_DEPLOYMENT_BYTES)
    value_sets: dict[str, list[Member]] = {}
    for entry in file.value_set_entries:
        value_sets.setdefault(entry.value_set, []).extend(entry.members)
    return Settings(
        rated_meters=frozenset(entry.meter for entry in file.meter_entries),
        rated_tables=file.rated_tables,
        digests=frozenset(entry.digest for entry in file.digest_entries),
        value_sets=value_sets,
        crcs={entry.calculation: entry for entry in file.crc_entries},
    )
