"""Works out the settings that a new version keeps: value sets, CRCs, and the meters and digests that are on.

Settings are part of a version's document, so a controller's write of one makes a version. Value sets follow
the rules for rows (see `entries/merging/`), and each version records which of its sets are written. This
module runs in a worker.
"""

from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec

from tasuki.control.compiling.pipeline_configs import (
    declared_value_sets,
    entries_in,
    keys_in,
    p4info_in,
    settings_in,
    without_unratable_meters,
)
from tasuki.control.compiling.value_sets import lost_value_sets
from tasuki.entries.edits import Mode, WrittenSets
from tasuki.p4 import RATES_PREFIX, Settings, load_externs, read_settings
from tasuki.p4.digests import digest_table
from tasuki.p4.settings import Member

_Members = Mapping[str, list[Member]]


class EarlierVersion(NamedTuple):
    """A version's document and its file. `written_sets` are as in a `Version`."""

    document: bytes
    file: bytes
    written_sets: Mapping[str, int]


@dataclass(frozen=True, slots=True)
class SettingsEdit:
    """The new version, with this `number`, has the document `body`. With no `file`, that is its file."""

    mode: Mode
    number: int
    body: bytes
    file: bytes | None
    origin: EarlierVersion
    written_tables: Set[str]
    amends: bool = False
    """Whether the `body` is the origin's with a controller's write."""
    amendments: Sequence[EarlierVersion] = ()
    """The controller's writes since the origin, oldest first. Each has only the sets that it has written."""
    earlier_sets: Sequence[WrittenSets] = ()
    """For an undo, what may come back, the latest first."""
    withdraws_after: int | None = None
    """For an undo that is a restore, as in `OwnRows`."""


@dataclass(slots=True)
class KeptSettings:
    """A document with the settings that it keeps, if it lacked any, and what becomes of the written sets.

    The `orphaned` sets go because the program no longer has them, and had members. `lost` says, of each
    set that goes because its members would mean something else, why they would.
    """

    body: bytes | None = None
    written_sets: dict[str, int] = field(default_factory=dict)
    amended_sets: tuple[str, ...] = ()
    set_aside: list[WrittenSets] = field(default_factory=list)
    discarded: list[str] = field(default_factory=list)
    restored: int = 0
    orphaned: list[str] = field(default_factory=list)
    lost: dict[str, str] = field(default_factory=dict)


def keep_settings(edit: SettingsEdit) -> KeptSettings:
    return _SettingsMerge(edit).run()


def sets_unlike_the_files(document: bytes, file: bytes) -> list[str]:
    """Name the value sets to which a version gives other members than a file does."""
    keys = keys_in(document)
    own, given = (
        settings_in(each, keys["program"], p4info_in(keys)).value_sets for each in (keys, keys_in(file))
    )
    are_alike = declared_value_sets(keys).are_alike
    return [
        name for name in sorted({*own, *given}) if not are_alike(name, own.get(name, []), given.get(name, []))
    ]


def written_sets_in(document: bytes, names: Mapping[str, int]) -> WrittenSets:
    keys = keys_in(document)
    members = {name: each for name, each in _as_given(document).value_sets.items() if name in names}
    declaring = {key: keys[key] for key in ("program", "p4info") if key in keys}
    return WrittenSets(
        msgspec.json.encode({**declaring, "entries": Settings(value_sets=members).as_file()}), dict(names)
    )


def _as_given(document: bytes) -> Settings:
    return read_settings(msgspec.json.encode(entries_in(keys_in(document))))


class _SettingsMerge:
    def __init__(self, edit: SettingsEdit) -> None:
        self._edit, self._keys, self._kept = edit, keys_in(edit.body), KeptSettings()
        self._own, self._declared = _as_given(edit.body), declared_value_sets(self._keys)
        self._followed: dict[bytes, Settings] = {}
        self._file_sets = (self._as_followed(edit.file) if edit.file else self._own).value_sets
        self._sets = dict(self._file_sets)

    def run(self) -> KeptSettings:
        edit, kept = self._edit, self._kept
        if edit.mode is Mode.KEEP:
            self._keep_unwritten_sets()
        settled, discarded = set[str](), list[tuple[EarlierVersion, str]]()
        for version, name in self._last_writes():
            is_discarded = self._gives_way(version, name)
            if not is_discarded:
                settled.add(name)
                is_discarded = not self._take(version.document, name, version.written_sets[name])
            discarded += [(version, name)] * is_discarded
        self._bring_back(settled)
        if edit.amends:
            self._take_the_controllers_write()
        self._set_aside(discarded)
        kept.body = self._document_with(self._turned_on())
        return kept

    def _as_followed(self, document: bytes) -> Settings:
        """Return those of a document's settings that apply to the new program, as that would have them."""
        if document not in self._followed:
            self._followed[document] = settings_in(
                keys_in(document), self._keys["program"], p4info_in(self._keys)
            )
        return self._followed[document]

    # Value sets

    def _last_writes(self) -> Iterator[tuple[EarlierVersion, str]]:
        last = {
            name: each for each in (self._edit.origin, *self._edit.amendments) for name in each.written_sets
        }
        return ((last[name], name) for name in sorted(last))

    def _gives_way(self, version: EarlierVersion, name: str) -> bool:
        edit = self._edit
        if edit.mode is Mode.MERGE:
            return all(self._file_has_changed(each, name) for each in (edit.origin.file, version.file))
        is_withdrawn = edit.withdraws_after is not None and version.written_sets[name] > edit.withdraws_after
        return edit.mode is Mode.REPLACE or is_withdrawn

    def _file_has_changed(self, earlier: bytes, name: str) -> bool:
        before = (each.value_sets.get(name, []) for each in (_as_given(earlier), self._as_followed(earlier)))
        return not any(self._is_as_the_file(name, each) for each in before)

    def _is_as_the_file(self, name: str, members: list[Member] | None) -> bool:
        return members is not None and self._declared.are_alike(name, members, self._file_sets.get(name, []))

    def _members_for(self, document: bytes, name: str) -> list[Member] | None:
        """Return a document's members of a set as the new version would have them, if they can follow."""
        if not _as_given(document).value_sets.get(name):
            return [] if self._declared.has(name) else None
        return self._as_followed(document).value_sets.get(name)

    def _take(self, document: bytes, name: str, restored_in: int) -> bool:
        """Put a write on top of the file. Return False if it cannot follow."""
        if (members := self._members_for(document, name)) is None:
            self._note_lost_meaning(document, name)
            return False
        self._sets[name], self._kept.written_sets[name] = members, restored_in
        return True

    def _note_lost_meaning(self, document: bytes, name: str) -> None:
        if self._edit.mode is not Mode.UNDO:
            members = {name: _as_given(document).value_sets.get(name, [])}
            self._kept.lost |= lost_value_sets(
                members, declared_value_sets(keys_in(document)), self._declared
            )

    def _keep_unwritten_sets(self) -> None:
        """Write whatever keeps the origin's sets as they are. The file fills only the sets that are new."""
        document = self._edit.origin.document
        present, had = _as_given(document).value_sets, declared_value_sets(keys_in(document))
        for name in sorted({*present, *self._file_sets}):
            if had.has(name) and not self._is_as_the_file(name, self._members_for(document, name)):
                self._take(document, name, 0)

    def _bring_back(self, settled: set[str]) -> None:
        edit = self._edit
        for each in edit.earlier_sets:
            for name in sorted(each.names.keys() - settled):
                if edit.withdraws_after is not None and each.names[name] > edit.withdraws_after:
                    continue
                settled.add(name)
                if self._take(
                    each.document,
                    name,
                    max(0, each.names[name]) if edit.withdraws_after is None else edit.number,
                ):
                    self._kept.restored += not self._is_as_the_file(name, self._sets[name])

    def _take_the_controllers_write(self) -> None:
        before, after = self._as_followed(self._edit.origin.document).value_sets, self._own.value_sets
        self._kept.amended_sets = tuple(sorted(name for name in after if after[name] != before.get(name, [])))
        for name in self._kept.amended_sets:
            self._take(self._edit.body, name, 0)

    def _set_aside(self, discarded: Sequence[tuple[EarlierVersion, str]]) -> None:
        kept, by_document = self._kept, dict[bytes, dict[str, int]]()
        for version, name in discarded:
            by_document.setdefault(version.document, {})[name] = version.written_sets[name]
            had_members = bool(_as_given(version.document).value_sets.get(name))
            if not self._declared.has(name):
                kept.discarded += [name] * had_members
                kept.orphaned += [name] * (had_members and self._edit.mode is not Mode.REPLACE)
            elif (
                members := self._members_for(version.document, name)
            ) is None or not self._declared.are_alike(name, members, self._sets.get(name, [])):
                kept.discarded.append(name)
        kept.set_aside = [written_sets_in(*each) for each in by_document.items()]

    # Meters, digests and CRCs

    def _turned_on(self) -> Settings:
        """A meter or a digest stays on while its table has writes, which could not be kept otherwise."""
        edit, turned_on = self._edit, Settings()
        if edit.mode is Mode.REPLACE:
            return turned_on
        for version in (edit.origin, *edit.amendments):
            present, given = self._as_followed(version.document), self._as_followed(version.file)
            if edit.mode is Mode.KEEP and version is edit.origin:
                turned_on = present
            elif edit.mode is not Mode.UNDO:
                by_a_controller = Settings(
                    present.rated_meters - given.rated_meters, digests=present.digests - given.digests
                )
                turned_on = turned_on.overridden_by(by_a_controller)
        declared = load_externs(bytes(self._keys["program"]))
        written = Settings(
            rated_meters=frozenset(
                name for name in declared.meters if RATES_PREFIX + name in edit.written_tables
            ),
            digests=frozenset(
                name for name in declared.digest_names if digest_table(name) in edit.written_tables
            ),
        )
        in_use = written.rated_meters & self._as_followed(edit.origin.document).rated_meters
        turned_on = turned_on.overridden_by(written)
        if turned_on.rated_meters - self._own.rated_meters - in_use:
            turned_on = without_unratable_meters(turned_on, self._keys["program"])
        return replace(turned_on, rated_meters=turned_on.rated_meters | in_use)

    def _document_with(self, turned_on: Settings) -> bytes | None:
        own, entries = self._own, entries_in(self._keys)
        lacking = Settings(
            rated_meters=turned_on.rated_meters - own.rated_meters,
            digests=turned_on.digests - own.digests,
            crcs={name: crc for name, crc in turned_on.crcs.items() if name not in own.crcs},
        )
        if lacking == Settings() and _filled(self._sets) == _filled(own.value_sets):
            return None
        extended: dict[str, object] = dict(entries)
        for key, added in msgspec.structs.asdict(lacking.as_file()).items():
            extended[key] = [*msgspec.json.decode(entries.get(key, b"[]"), type=list[msgspec.Raw]), *added]
        extended["value_set_entries"] = Settings(value_sets=self._sets).as_file().value_set_entries
        return msgspec.json.encode({**self._keys, "entries": extended})


def _filled(value_sets: _Members) -> _Members:
    return {name: members for name, members in value_sets.items() if members}
