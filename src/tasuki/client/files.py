"""A deployment file, with the files that it points to, as the body of one request."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document
from tasuki.p4c import compile_p4

_P4INFO_ADVICE = "Run `tasuki init` on the program to write one, and name this file there as `p4info`."


def read_deployment(path: Path, *, name: str | None = None) -> tuple[str, bytes]:
    """The name is the one given, or else the file's `name` key, or else the file's own."""
    _check_is_deployment_file(path)
    keys = dict(_read_object(path))
    if "pipelines" in keys or "header_types" in keys:
        raise _not_a_deployment(path, "a compiled program", f"Run `tasuki init {path}` to write one.")
    if "table_entries" in keys:
        raise _not_a_deployment(path, "a file of entries", "Name it there as `entries`.")
    if "pkgInfo" in keys or "pkg_info" in keys:
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)
    for key in ("program", "entries"):
        if isinstance(pointer := keys.get(key), str):
            keys[key] = read_part(path.parent / pointer)
    if isinstance(p4info := keys.get("p4info"), str) and "{" not in p4info:  # No P4Info lacks a brace.
        keys["p4info"] = _read(path.parent / p4info).decode(errors="replace")
    keys["name"] = name = name or str(keys.get("name", path.stem))
    return name, msgspec.json.encode(keys)


def read_part(path: Path) -> Mapping[str, Any]:
    """Read a program or its entries. P4 source is compiled."""
    return compile_p4(path) if path.suffix == ".p4" else _read_object(path)


def _check_is_deployment_file(path: Path) -> None:
    if path.suffix == ".p4":
        raise _not_a_deployment(path, "P4 source", f"Run `tasuki init {path}` to write one.")
    if path.suffix == ".txtpb" or "p4info" in "".join(path.suffixes).lower():
        raise _not_a_deployment(path, "a P4Info", _P4INFO_ADVICE)


def _not_a_deployment(path: Path, what: str, advice: str) -> InputError:
    return InputError(f"{path} is {what}. Give a deployment, which names a program and its ports. {advice}")


def _read_object(path: Path) -> Mapping[str, Any]:
    return parse_document(_read(path), str(path))


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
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
