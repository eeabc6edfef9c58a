"""Table entries as people write and read them: `dstAddr=10.0.9.0/24 forward port=2`."""

import functools
import ipaddress
import re
import socket
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

from tasuki import api
from tasuki.errors import InputError
from tasuki.p4.faults import names_ending_in, unknown

_MOST_LISTED = 24
_SEPARATORS = {"lpm": "/", "ternary": "&&&", "range": ".."}
_IPV4_NAME = re.compile(
    r"addr|src|dst|source|dest|hop|gateway|subnet|target|(?<![a-z])[a-z]?ip(v4|4)?(?![a-z])|ip$", re.I
)
_NO_ADDRESS_NAME = re.compile(r"port|time|count|index|hash|label|(_|\b)id$", re.I)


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
    first, separator, second = text.partition(_SEPARATORS[key.kind])
    if key.kind == "range":
        return [first, second or first]
    if key.kind == "lpm":
        return [first, _prefix_length(second) if separator else key.bits]
    value, slash, length = text.partition("/")
    if separator:
        return [first, second]
    ones = min(_prefix_length(length), key.bits) if slash else key.bits
    return [value, hex((1 << key.bits) - (1 << key.bits - ones))]


def _prefix_length(text: str) -> int:
    if not text.isdecimal():
        raise InputError(f"{text!r} is not a prefix length.")
    return int(text)


def show_match(match: Mapping[str, Any], table: api.TableSummary) -> str:
    """Word a match as `parse_row` reads it. Keys that match anything are left out."""
    words = []
    for key in table.keys:
        given = match[key.name]
        if key.kind == "exact":
            text = show_value(given, key.name, key.bits)
        elif given in ([0, 0], [0, (1 << key.bits) - 1]) and (key.kind == "range") == (given[1] != 0):
            continue
        else:
            second = str(given[1]) if key.kind == "lpm" else show_value(given[1], key.name, key.bits)
            if key.kind == "ternary" and second.isdecimal():
                second = hex(int(second))
            text = show_value(given[0], key.name, key.bits) + _SEPARATORS[key.kind] + second
        words.append(f"{key.name}={text}")
    return " ".join(words)


def show_call(call: Mapping[str, Any], table: api.TableSummary) -> str:
    widths = table.actions[call["action_name"]]
    arguments = [
        f"{name}={show_value(value, name, widths[name])}" for name, value in call["action_params"].items()
    ]
    return " ".join([call["action_name"], *arguments])


def show_value(value: int | str, name: str, bits: int) -> str:
    """Word a value as an address if it looks like one. BMv2 keeps no types, so width and name must tell."""
    return value if isinstance(value, str) else _wording(name, bits)(value)


@functools.lru_cache(maxsize=4096)
def _wording(name: str, bits: int) -> Callable[[int], str]:
    short_name = name.rpartition(".")[2]
    if _NO_ADDRESS_NAME.search(short_name):
        return str
    if bits == 48:
        return lambda value: value.to_bytes(6).hex(":")
    if bits == 128:
        return lambda value: str(ipaddress.IPv6Address(value))
    if bits == 32 and _IPV4_NAME.search(short_name):
        return lambda value: socket.inet_ntoa(value.to_bytes(4))
    return str if bits <= 32 else hex
