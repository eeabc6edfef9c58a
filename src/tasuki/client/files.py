"""A deployment file, with the files that it points to, as the body of one request."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document
from tasuki.p4c import compile_p4


def read_deployment(path: Path, *, name: str | None = None) -> tuple[str, bytes]:
    """The name is the one given, or else the file's `name` key, or else the file's own."""
    keys = dict(_read_object(path))
    for key in ("program", "entries"):
        if isinstance(pointer := keys.get(key), str):
            other = path.parent / pointer
            keys[key] = compile_p4(other) if other.suffix == ".p4" else _read_object(other)
    keys["name"] = name = name or str(keys.get("name", path.stem))
    return name, msgspec.json.encode(keys)


def _read_object(path: Path) -> Mapping[str, Any]:
    try:
        return parse_document(path.read_bytes(), str(path))
    except OSError as error:
        raise InputError(f"{path} cannot be read: {error.strerror}.") from None


def read_rows(path: Path) -> list[dict[str, Any]]:
    """Return the `table_entries` of a runtime file."""
    try:
        return msgspec.convert(_read_object(path).get("table_entries"), list[dict[str, Any]])
    except msgspec.ValidationError:
        raise InputError(f"{path} must have a list of rows under `table_entries`.") from None


def read_switches(path: Path) -> list[str]:
    """A maintenance case of a workload folder."""
    try:
        return msgspec.convert(_read_object(path).get("switches"), list[str])
    except msgspec.ValidationError:
        raise InputError(f"{path} must have a list of names under `switches`.") from None
