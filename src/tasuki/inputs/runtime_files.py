"""Puts a runtime file of the P4 tutorials into the strict form that `p4.load_entries` reads.

The tutorials' loader takes null for a key that is left out, a list of one value for that value, and any key
that it does not know. An unknown key is accepted here only if it is a note, so that no misspelt key is
ignored.
"""

import difflib
import functools
from collections.abc import Callable, Mapping
from typing import Any

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.p4.faults import ErrorContext, shown
from tasuki.p4.replication.groups import CloneSession, GroupReplica, MulticastGroup

_NOTE_PREFIXES = ("_", "#", "//")
_LIKENESS_OF_A_MISSPELLING = 0.8
_LONGEST_COMPARED_KEY = 40
_FLAGS = {0: False, 1: True, "true": True, "True": True}
"""The tutorials' loader takes any text as true, even "false".

That is surely not meant, so it is rejected here.
"""


def is_plain(entries: bytes | Mapping[str, Any]) -> bool:
    """Say whether entries have the strict form already. Programs write that form, and the largest files."""
    try:
        if isinstance(entries, bytes):
            msgspec.json.decode(entries, type=p4.EntriesFile)
        else:
            msgspec.convert(entries, p4.EntriesFile)
    except (ValueError, RecursionError):
        return False
    return True


def plain_entries(entries: Mapping[str, Any]) -> Mapping[str, Any]:
    """A value of the wrong type is left as it is, for `p4.load_entries` to report with its place."""
    if is_plain(entries):
        return entries
    with ErrorContext("entries"):
        file: dict[str, Any] = _known_keys(_without_heading(entries), p4.EntriesFile)
        _replace_items(file, "table_entries", plain_row)
        _replace_items(file, "multicast_group_entries", functools.partial(_plain_copies, MulticastGroup))
        _replace_items(file, "clone_session_entries", functools.partial(_plain_copies, CloneSession))
    return file


def _without_heading(entries: Mapping[str, Any]) -> Mapping[str, Any]:
    """A listing of a deployment's entries is a file too. Its heading only says when it was made."""
    if not all(type(entries.get(key)) is int for key in ("version", "revision")):
        return entries
    return {key: value for key, value in entries.items() if key not in ("version", "revision", "counts")}


def _replace_items(keys: dict[str, Any], key: str, plain: Callable[[Mapping[str, Any]], object]) -> None:
    if isinstance(items := keys.get(key), list):
        keys[key] = []
        for number, item in enumerate(items):
            with ErrorContext(f"{key}[{number}]"):
                keys[key].append(plain(item) if isinstance(item, dict) else item)


def plain_row(written: Mapping[str, Any]) -> dict[str, Any]:
    row = _known_keys(written, p4.WrittenRow)
    for key in ("match", "action_params"):
        if row.get(key) == []:
            del row[key]
    if isinstance(flag := row.get("default_action"), int | str):
        row["default_action"] = _FLAGS.get(flag, flag)
    if isinstance(arguments := row.get("action_params"), dict):
        row["action_params"] = {name: _lone(value) for name, value in arguments.items()}
    if isinstance(match := row.get("match"), dict):
        row["match"] = {
            name: list(map(_lone, value)) if isinstance(value, list) else value
            for name, value in match.items()
        }
    return row


def _lone(value: object) -> object:
    return value[0] if isinstance(value, list) and len(value) == 1 else value


def _plain_copies(shape: type[msgspec.Struct], written: Mapping[str, Any]) -> dict[str, Any]:
    keys = _known_keys(written, shape)
    _replace_items(keys, "replicas", lambda replica: _known_keys(replica, GroupReplica))
    return keys


def _known_keys(written: Mapping[str, Any], shape: type[msgspec.Struct]) -> dict[str, Any]:
    """Return the keys without those that are null or are notes."""
    known = shape.__struct_fields__
    for key, value in written.items():
        if key in known or str(key).startswith(_NOTE_PREFIXES):
            continue
        if meant := _misspelt(str(key)[:_LONGEST_COMPARED_KEY], known):
            raise InputError(f"there is no key {shown(key)}; did you mean {meant!r}?")
        if not all(isinstance(line, str) for line in (value if isinstance(value, list) else [value])):
            raise InputError(
                f"there is no key {shown(key)}. The keys are {', '.join(known)}. "
                "A note is text, or has a key that begins with '_'."
            )
    return {key: value for key, value in written.items() if key in known and value is not None}


@functools.lru_cache(maxsize=256)
def _misspelt(key: str, known: tuple[str, ...]) -> str | None:
    return next(iter(difflib.get_close_matches(key.lower(), known, 1, _LIKENESS_OF_A_MISSPELLING)), None)
