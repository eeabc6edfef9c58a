"""Reads the files that a client sends: deployments, rows and maintenance cases."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document
from tasuki.inputs import (
    are_commands,
    plain_entries,
    read_file,
    rows_from_commands,
)
from tasuki.inputs.deployment_files import read_deployment

__all__ = ["read_deployment", "read_rows", "read_switches"]

_ROWS = "table_entries"


def _read_object(path: Path) -> Mapping[str, Any]:
    return parse_document(read_file(path), str(path))


def read_rows(path: Path, program: Callable[[], bytes]) -> tuple[list[dict[str, Any]], list[str]]:
    """Return the rows of a runtime file or a file of commands, and the keys of its entries that are no rows.

    `program` gives p4c's JSON, which only commands need.
    """
    if are_commands(text := read_file(path), path):
        entries = rows_from_commands(text, program(), str(path))
    else:
        entries = parse_document(text, str(path))
    others = [key for key in map(str, entries) if key.endswith("_entries") and key != _ROWS and entries[key]]
    rows = plain_entries({_ROWS: entries.get(_ROWS)}).get(_ROWS)
    try:
        return msgspec.convert(rows, list[dict[str, Any]]), others
    except msgspec.ValidationError:
        raise InputError(f"{path} must have a list of rows under `{_ROWS}`.") from None


def read_switches(path: Path) -> list[str]:
    """A maintenance case of a workload folder."""
    try:
        return msgspec.convert(_read_object(path).get("switches"), list[str])
    except msgspec.ValidationError:
        raise InputError(f"{path} must have a list of names under `switches`.") from None
