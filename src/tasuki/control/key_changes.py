"""Hands on, from each version's document to the next, how the keys of tables with counters have changed.

They are in the document so that whatever reads it, compiled yet or not, gives a row the same counter cell.
"""

import msgspec

from tasuki import p4
from tasuki.control.request import Request, read_request
from tasuki.entries.rekeying import KeyChange, KeyChanges, are_numbered_alike
from tasuki.errors import InputError, UnsupportedError


class _Counter(msgspec.Struct):
    is_direct: bool = False


class _Program(msgspec.Struct):
    counter_arrays: list[_Counter] = []


def inherit_key_changes(name: str, latest: bytes, body: bytes) -> bytes | None:
    """Return a document with the latest version's key changes and its own, or None if it has just those."""
    new = read_request(name, body)
    try:
        changes = _key_changes(read_request(name, latest), new)
    except (InputError, UnsupportedError, msgspec.DecodeError):
        return None  # The compiler says what is wrong with the new one. An unreadable old one can be mended.
    if changes == new.key_changes:
        return None
    return msgspec.json.encode(
        {**msgspec.json.decode(body, type=dict[str, msgspec.Raw]), "key_changes": changes}
    )


def _key_changes(old: Request, new: Request) -> KeyChanges:
    found = dict(old.key_changes)
    if old.program == new.program or not (found or _has_direct_counters(old) or _has_direct_counters(new)):
        return found
    before, after = (p4.load_program(each.program, each.entries) for each in (old, new))
    earlier_tables, rekeyed = before.tables(), {}
    for name, table in after.tables().items():
        earlier, changes = earlier_tables.get(name), found.get(name, ())
        if not (changes or (earlier and (earlier.direct_counter or table.direct_counter))):
            continue
        old_keys = p4.signature_of(earlier, before).keys if earlier else changes[-1].new
        keys = p4.signature_of(table, after).keys
        if are_numbered_alike(old_keys, keys):
            continue
        if changes and changes[-1].old == keys:
            found[name] = changes[:-1]
        else:
            rekeyed[name] = old_keys, keys
    if rekeyed:
        old_rows, new_rows = _rows(before, old.entries), _rows(after, new.entries)
        for name, (old_keys, keys) in rekeyed.items():
            change = KeyChange.of(old_keys, keys, old_rows.get(name, ()), new_rows[name])
            found[name] = (*found.get(name, ()), change)
    return {name: changes for name, changes in found.items() if changes}


def _has_direct_counters(request: Request) -> bool:
    return any(each.is_direct for each in msgspec.json.decode(request.program, type=_Program).counter_arrays)


def _rows(program: p4.Program, entries: bytes) -> dict[str, tuple[p4.Entry, ...]]:
    given = p4.load_entries(entries, program)
    return {name: table.const_entries or given.of(name).rows for name, table in program.tables().items()}
