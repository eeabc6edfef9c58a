"""A deployment file, with the files that it points to, as the body of one request."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document
from tasuki.inputs import (
    are_commands,
    inline_deployment,
    name_of,
    plain_entries,
    read_file,
    rows_from_commands,
)
from tasuki.p4c import NO_PREPROCESSING, Preprocessing

_ROWS = "table_entries"
_P4INFO_ADVICE = "Run `tasuki init` on the program to write one, and name this file there as `p4info`."


def read_deployment(
    path: Path,
    *,
    name: str | None = None,
    preprocessing: Preprocessing = NO_PREPROCESSING,
    with_tests: bool = True,
    parses_large_entries: bool = True,
    accept_loss: bool = False,
) -> tuple[str, bytes]:
    """The name is the one given, or else the file's `name` key, or else the file's own."""
    _check_is_deployment_file(path)
    keys = dict(_read_object(path))
    if "pipelines" in keys or "header_types" in keys:
        raise _not_a_deployment(path, "a compiled program", f"Run `tasuki init {path}` to write one.")
    if "table_entries" in keys:
        raise _not_a_deployment(path, "a file of entries", "Name it there as `entries`.")
    if "pkgInfo" in keys or "pkg_info" in keys:
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)
    keys["name"] = name = name or name_of(keys, path)
    if accept_loss:
        keys["accept_loss"] = True
    if not with_tests:
        keys.pop("tests", None)
    return name, inline_deployment(keys, path, preprocessing, parses_large_entries=parses_large_entries)


def _check_is_deployment_file(path: Path) -> None:
    if path.suffix == ".p4":
        raise _not_a_deployment(path, "P4 source", f"Run `tasuki init {path}` to write one.")
    if path.suffix == ".txtpb" or "p4info" in "".join(path.suffixes).lower():
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)


def _not_a_deployment(path: Path, what: str, advice: str) -> InputError:
    return InputError(f"{path} is {what}. Give a deployment, which names a program and its ports. {advice}")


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
