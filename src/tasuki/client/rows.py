"""Table entries as people write them: `dstAddr=10.0.9.0/24 forward port=2`."""

from collections.abc import Collection, Iterable
from typing import Any

from tasuki import api
from tasuki.api.wording import SEPARATORS
from tasuki.errors import InputError
from tasuki.p4.faults import names_ending_in, unknown

_MOST_LISTED = 24


def resolve(wanted: str, names: Collection[str], kind: str) -> str:
    """Return the one name that is `wanted`, or that ends in it after a dot."""
    found = names_ending_in(wanted, names)
    if len(found) > 1:
        raise InputError(f"The {kind} {wanted!r} could be any of {', '.join(found)}.")
    if not found:
        choices = f". Choose from {', '.join(names)}." if 0 < len(names) <= _MOST_LISTED else ""
        complaint = f"T{str(unknown(kind, wanted, names))[1:]}"
        raise InputError(complaint if complaint.endswith("?") else complaint + choices)
    return found[0]


def with_full_table_name(row: api.Row, tables: Collection[str]) -> api.Row:
    """A file may name a table by its alias. The server reports a name that fits none, or several."""
    found = names_ending_in(str(row.get("table")), tables)
    return row | {"table": found[0]} if len(found) == 1 else row


def parse_row(table: api.TableSummary, words: Iterable[str]) -> api.Row:
    """Read matches, then an action, then its arguments. The server checks the values themselves."""
    keys = {key.name: key for key in table.keys}
    match: dict[str, Any] = {}
    arguments: dict[str, Any] = {}
    action = None
    for word in words:
        name, equals, text = word.partition("=")
        if action is None and equals:
            key = keys[resolve(name, keys, "key")]
            _give_once(match, key.name, _parse_match(text, key))
        elif action is None:
            action = resolve(name, table.actions, "action")
        elif equals:
            _give_once(arguments, resolve(name, table.actions[action], "parameter"), text)
        else:
            raise InputError(f"After the action {action!r}, {word!r} must be written as PARAMETER=VALUE.")
    call = {"action_name": action, "action_params": arguments} if action else {}
    return {"table": table.name, "match": match, **call}


def _give_once(given: dict[str, Any], name: str, value: object) -> None:
    if name in given:
        raise InputError(f"{name!r} is given twice.")
    given[name] = value


def _parse_match(text: str, key: api.TableKey) -> object:
    """A lone value matches only itself, whatever the kind of key."""
    if key.kind == "exact":
        return text
    first, separator, second = text.partition(SEPARATORS[key.kind])
    if separator and not (first and second):
        raise InputError(f"{key.name}: {text!r} needs a value on each side of {separator!r}.")
    if key.kind == "range":
        return [first, second if separator else first]
    if key.kind == "lpm":
        return [first, _prefix_length(second, key) if separator else key.bits]
    value, slash, length = text.partition("/")
    if separator:
        return [first, second]
    ones = _prefix_length(length, key) if slash else key.bits
    return [value, hex((1 << key.bits) - (1 << key.bits - ones))]


def _prefix_length(text: str, key: api.TableKey) -> int:
    if not (text.isdecimal() and len(text) < 10 and int(text) <= key.bits):
        raise InputError(f"{key.name}: {text!r} is not a prefix length from 0 to {key.bits}.")
    return int(text)
