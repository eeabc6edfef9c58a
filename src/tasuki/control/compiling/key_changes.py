"""Records in each version's document how table keys changed, for tables whose rows have state.

The changes are in the document so that whatever reads it, compiled yet or not, gives a row the same
`state_id`. An edit first gets them from the two programs alone. Once its entries are merged, they are checked
against what has really become of each row, and corrected.
"""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace

import msgspec

from tasuki import p4
from tasuki.control.compiling.orphans import meaning_lost
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.entries import Schema, items
from tasuki.entries.edits import Merged, Successors
from tasuki.entries.following import Follower
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import Reason
from tasuki.p4.key_conversion import CannotFollowError, Keys, RowKey, spellings_of, with_recodings
from tasuki.p4.program import HITS_PREFIX
from tasuki.p4.rekeying import (
    MOST_REMEMBERED_KEYS,
    KeyChange,
    KeyChanges,
    are_numbered_alike,
    decode_key_changes,
    followed_by,
    remembered_keys,
)
from tasuki.p4.source_rows import PriorityMap
from tasuki.p4.types.description import Types

_MOST_RENUMBERED_ROWS = 1 << 18


@dataclass(frozen=True, slots=True)
class RekeyedTable:
    """A table before and after an edit, and what becomes of its rows."""

    old: p4.TableSignature
    new: p4.TableSignature
    successors: Successors


def inherit_key_changes(name: str, latest: bytes, body: bytes) -> tuple[bytes | None, bool]:
    """Return a document with the latest version's key changes and its own, or None if it has just those.

    Also say whether they differ from the latest version's. `removed_counters` are handed on likewise.
    """
    new = read_request(name, body)
    try:
        old = read_request(name, latest)
        programs = _programs_to_compare(old, new)
        types = (old.types(), new.types()) if programs else (Types(), Types())
    except (InputError, UnsupportedError, msgspec.DecodeError):
        # The compiler reports an invalid new document. An unreadable old document must not block its own
        # repair.
        return None, False
    changes = _key_changes(old.key_changes, types, *programs) if programs else old.key_changes
    counted = {**old.removed_counters, **types[0].counted_tables}
    removed = {counter: table for counter, table in counted.items() if counter not in types[1].counted_tables}
    return _document_with(changes, removed, new, body), changes != old.key_changes


def tables_to_check(merged: Merged) -> list[RekeyedTable]:
    """Select the tables with priorities, since only there can a row have two spellings."""
    follower = Follower(merged.origin, merged.catalog.schema)
    tables = (RekeyedTable(*follower.tables(name), rows) for name, rows in merged.successors.items())
    return [each for each in tables if each.old.has_priorities or each.new.has_priorities]


def correct_key_changes(name: str, body: bytes, tables: list[RekeyedTable]) -> bytes | None:
    """Return a document under which each row keeps its `state_id`, or None if this one will do."""
    request = read_request(name, body)
    changes = dict(request.key_changes)
    for table in tables:
        old, new = table.old, table.new
        kept = [(key, new_key) for key, new_key in table.successors.items() if new_key]
        if any(items.state_id(key, old) != items.state_id(new_key, new) for key, new_key in kept):
            rows = ((items.unpack_row_key(a, old), items.unpack_row_key(b, new)) for a, b in kept)
            change = KeyChange.of(old.keys, new.keys, rows)
            changes[new.name] = _within_limit(new.name, decode_key_changes(old.key_changes), change)
    return _document_with(changes, request.removed_counters, request, body)


def ended_rows(merged: Merged) -> Iterator[Reason]:
    """Warn of each table whose keys change, if it has rows with state that no row takes over."""
    origin, schema = merged.origin, merged.catalog.schema
    for name, successors in sorted(merged.successors.items()):
        old, new = Follower(origin, schema).tables(name)
        state = ["counts"] * (name in origin.direct_counters) + ["buckets"] * bool(old.rates_table)
        if state and old.keys != new.keys and (count := list(successors.values()).count(None)):
            message = (
                f"Table {name} has other keys, and loses the {' and '.join(state)} of {count:,} of its "
                f"{len(successors):,} rows: those that are gone, cannot follow, or become one with another."
            )
            yield Reason("cells_lost", message, len(successors), len(successors) - count, subjects=(name,))
    owners = {array: table for table in origin.tables.values() for array in _arrays_of(table, origin)}
    for name in sorted(schema.tables.keys() - origin.tables.keys()):
        new = schema.tables[name]
        if any(owners.get(array, new).keys != new.keys for array in _arrays_of(new, schema)):
            message = f"Table {name} has a new name and other keys, so its rows may lose counts and buckets."
            yield Reason("cells_lost", message, subjects=(name,))


def doubted_counts(merged: Merged) -> Iterator[Reason]:
    """Yield a reason for each table with a row whose successor, and so whose count, the types do not show."""
    follower = Follower(merged.origin, merged.catalog.schema)
    counted = follower.origin.direct_counters.items() & follower.schema.direct_counters.items()
    for name in sorted(
        name for name, counter in counted if name in merged.successors and not p4.is_added(counter)
    ):
        old, new = follower.tables(name)
        if any(key.recoding and (key.recoding.for_doubt or key.recoding.retyped) for key in new.keys):
            try:
                for key in (key for key, successor in merged.successors[name].items() if successor is None):
                    spellings_of(items.unpack_row_key(key, old), old.keys, new.keys)
            except CannotFollowError as error:
                yield meaning_lost("The counts of table", name, str(error))


def _arrays_of(table: p4.TableSignature, schema: Schema) -> list[str]:
    return [name for name in (schema.direct_counters.get(table.name), table.rates_table) if name]


def _document_with(
    changes: KeyChanges, removed_counters: Mapping[str, str], request: ParsedRequest, body: bytes
) -> bytes | None:
    derived: dict[str, object] = {}
    if changes != request.key_changes:
        derived["key_changes"] = changes
    if removed_counters != request.removed_counters:
        derived["removed_counters"] = removed_counters
    if not derived:
        return None
    return msgspec.json.encode({**msgspec.json.decode(body, type=dict[str, msgspec.Raw]), **derived})


def _programs_to_compare(old: ParsedRequest, new: ParsedRequest) -> list[p4.Program]:
    """Load both programs, or neither if no row's state can be at stake."""
    is_edited = (old.program, old.p4info) != (new.program, new.p4info)
    is_at_stake = is_edited and (old.has_row_state or new.has_direct_arrays)
    return [p4.load_program(each.program, each.entries) for each in (old, new)] if is_at_stake else []


def _key_changes(
    inherited: KeyChanges, types: tuple[Types, Types], before: p4.Program, after: p4.Program
) -> KeyChanges:
    found = dict(inherited)
    earlier_tables, tables = before.tables(), after.tables()
    for name, table in earlier_tables.items():
        if table.direct_counter and not (name in tables and tables[name].direct_counter):
            keys = p4.signature_of(table, before).keys  # The counter may come back, and find its counts.
            found.setdefault(name, (KeyChange(keys, keys),))
    renamed = _renamed(earlier_tables, tables)
    for name, table in tables.items():
        earlier_name = renamed.get(name, name)
        earlier = earlier_tables.get(earlier_name)
        found[name] = changes = inherited.get(earlier_name) or found.get(earlier_name, ())
        if not (changes or (earlier and (_direct_arrays(earlier) or _direct_arrays(table)))):
            continue
        signature = p4.signature_of(table, after)
        if earlier is None:
            last_keys = tuple(replace(key, recoding=msgspec.UNSET) for key in changes[-1].new)
            found[name] = _with_edit(name, changes, last_keys, signature.keys, [])
        elif _starts_afresh(earlier, table, changes):
            found[name] = ()
        else:
            was, signature = with_recodings(p4.signature_of(earlier, before), signature, types)
            was = replace(was, keys=signature.keys) if are_numbered_alike(was.keys, signature.keys) else was
            found[name] = _with_edit(
                name, changes, was.keys, signature.keys, _renumbered(earlier, was, signature)
            )
    return {name: changes for name, changes in found.items() if changes}


def _with_edit(
    table: str, changes: tuple[KeyChange, ...], old: Keys, new: Keys, renumbered: list[tuple[RowKey, RowKey]]
) -> tuple[KeyChange, ...]:
    """Add an edit to a table's changes, or take the last change away if the edit reverses it."""
    if are_numbered_alike(old, new):
        old = new
    elif changes and changes[-1].old == new and not (renumbered or changes[-1].renumbered):
        return changes[:-1]
    return _within_limit(table, changes, KeyChange.of(old, new, renumbered))


def _renumbered(
    table: p4.Table, old: p4.TableSignature, new: p4.TableSignature
) -> list[tuple[RowKey, RowKey]]:
    """List the old and the new key of each of a table's source rows that gets another priority."""
    renumbering, by_new_key = PriorityMap(old, new), {}
    for entry in (table.const_entries or table.initial_entries) if renumbering.is_needed else ():
        with suppress(CannotFollowError):
            row = entry.match, entry.priority
            if (new_row := renumbering.spellings(row)[0]) not in spellings_of(row, old.keys, new.keys):
                by_new_key[new_row] = row
    return [(row, new_row) for new_row, row in by_new_key.items()]


def _within_limit(table: str, changes: tuple[KeyChange, ...], change: KeyChange) -> tuple[KeyChange, ...]:
    """Add an edit, unless numbering the table's rows would then cost the switches and the leader too much."""
    longer = followed_by(changes, change)
    if _share_of_limit(longer) > max(1, _share_of_limit(changes)):
        raise InputError(
            f"Table {table} has had too many changes of its keys or priorities for its rows' counts and "
            "buckets to follow another. Give its direct counter and meter new names, to start them afresh."
        )
    return longer


def _share_of_limit(changes: tuple[KeyChange, ...]) -> float:
    renumbered_rows = sum(len(each.renumbered) for each in changes)
    return max(remembered_keys(changes) / MOST_REMEMBERED_KEYS, renumbered_rows / _MOST_RENUMBERED_ROWS)


def _starts_afresh(old: p4.Table, new: p4.Table, changes: tuple[KeyChange, ...]) -> bool:
    """Say whether a long list of changes can end, since no row hands a count or a bucket on.

    A short list is kept, so that a counter which comes back finds its counts.
    """
    kept = {name for name in _direct_arrays(new) if not name.startswith(HITS_PREFIX)} & {*_direct_arrays(old)}
    return not kept and _share_of_limit(changes) >= 1 / 2


def _renamed(old: Mapping[str, p4.Table], new: Mapping[str, p4.Table]) -> dict[str, str]:
    """Name, for each new table, the table that had its direct counter or meter before."""
    owners = {array: name for name, table in old.items() for array in _direct_arrays(table)}
    added = (table for name, table in new.items() if name not in old)
    return {table.name: owners[each] for table in added for each in _direct_arrays(table) if each in owners}


def _direct_arrays(table: p4.Table) -> list[str]:
    meter = table.direct_meter.name if table.direct_meter else None
    return [name for name in (table.direct_counter, meter) if name]
