"""Rows as people read them: `dstAddr=10.0.9.0/24  ->  forward port=2`.

The commands, the page and traces all have their wording from here.
"""

import functools
import ipaddress
import re
import socket
from collections.abc import Callable, Mapping
from typing import Any

from tasuki.api.entries import Row, TableKey, TableSummary

SEPARATORS = {"lpm": "/", "ternary": "&&&", "range": ".."}
_IPV4_NAME = re.compile(
    r"addr|src|dst|source|dest|hop|gateway|subnet|target|(?<![a-z])[a-z]?ip(v4|4)?(?![a-z])|ip$", re.I
)
_NO_ADDRESS_NAME = re.compile(r"port|time|count|index|hash|label|(_|\b)id$", re.I)


def show_row(row: Row, table: TableSummary) -> str:
    """Word a row on one line. Keys that match anything are left out."""
    if row.get("default_action"):
        return f"default  ->  {show_calls(row, table)}"
    return show_match(row, table, f"  ->  {show_calls(row, table)}")


def show_match(row: Row, table: TableSummary, action: str = "") -> str:
    """Word what tells a row from the others. Any `action` goes before its priority."""
    words = (f"{key.name}={text}" for key in table.keys if (text := show_key(row["match"][key.name], key)))
    priority = f"  (priority {row['priority']})" if "priority" in row else ""
    return f"{' '.join(words) or 'anything'}{action}{priority}"


def show_key(given: Any, key: TableKey) -> str:
    """Word one key of a match as `tasuki entries add` reads it. The text is empty if it matches anything."""
    if key.kind == "exact":
        return show_value(given, key.name, key.bits)
    if given == [0, (1 << key.bits) - 1 if key.kind == "range" else 0]:
        return ""
    second = str(given[1]) if key.kind == "lpm" else show_value(given[1], key.name, key.bits)
    if key.kind == "ternary" and second.isdecimal():
        second = hex(int(second))
    return show_value(given[0], key.name, key.bits) + SEPARATORS[key.kind] + second


def show_calls(row: Row, table: TableSummary) -> str:
    return " | ".join(_show_call(call, table) for call in row.get("actions", [row])) or "an empty group"


def _show_call(call: Mapping[str, Any], table: TableSummary) -> str:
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
