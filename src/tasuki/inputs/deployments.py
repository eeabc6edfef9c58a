"""A deployment's name, program, entries and P4Info, from its file or from a request."""

import base64
import contextlib
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document, parse_value
from tasuki.inputs.bounds import require_bounded
from tasuki.inputs.commands import are_commands, entries_from_commands
from tasuki.inputs.packet_tests import read_tests
from tasuki.inputs.runtime_files import is_plain, plain_entries
from tasuki.inputs.sources import read_sources
from tasuki.p4 import BINARY_P4INFO_PREFIX, require_within_limits
from tasuki.p4.limits import LARGE_ROWS_BYTES
from tasuki.p4c import NO_PREPROCESSING, Preprocessing, compile_p4
from tasuki.system.collector import collector_paused
from tasuki.values.json_text import as_utf8, compact, parse_json, reject_repeated_keys

COMPILER_KEYS = ("defines", "include_dirs")
"""The keys that tell p4c how to compile a file's program. They are never sent to the server."""

_DERIVED_KEYS = ("key_changes", "kept_names", "removed_counters")
"""Tasuki adds these to a stored document, which a user may fetch and send again. What is sent is ignored."""

_CONTROL_CHARACTER = re.compile(rb"[\x00-\x08]")
"""No text has such a character, but in a binary P4Info the tag of every id is one."""


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path} cannot be read: {error.strerror}.") from None
    except ValueError:
        raise InputError(f"{str(path)!r} is not the name of a file.") from None


def name_of(keys: Mapping[str, Any], file: Path) -> str:
    """Return a deployment's `name`, or its file's if it has no such key."""
    name = keys.get("name", file.stem)
    if type(name) not in (str, int) or not str(name).strip():
        fault = "is empty" if name is None or isinstance(name, str) else "must be text"
        raise InputError(
            f"The `name` in {file.name} {fault}. Give one, or leave the key out to use {file.stem!r}."
        )
    return str(name)


def read_program(path: Path, preprocessing: Preprocessing = NO_PREPROCESSING) -> bytes:
    """Return a program's JSON. P4 source is compiled."""
    if path.suffix.lower() == ".p4":
        return _encode(compile_p4(path, preprocessing, uses_cache=True), path)
    _refuse_preprocessing(preprocessing, str(path))
    text = as_utf8(read_file(path))
    if text.lstrip().startswith(b"{"):
        return compact(text)
    try:
        return _encode(parse_document(text, str(path)), path)
    except InputError as error:
        raise InputError(
            f"{error} A program is a .p4 file for v1model, or the JSON that p4c-bm2-ss wrote of one."
        ) from None


def read_entries(given: Path | str | Mapping[str, Any], program: bytes) -> Mapping[str, Any]:
    """Return the entries in a file, in the text of simple_switch_CLI commands, or in a runtime object."""
    if isinstance(given, str):
        return entries_from_commands(given.encode(errors="replace"), program, "entries")
    if isinstance(given, Path):
        text = _read_entries_file(given)
        if are_commands(text, given):
            return entries_from_commands(text, program, str(given))
        given = parse_document(text, str(given))
    return plain_entries(given)


def _read_entries_file(path: Path) -> bytes:
    with contextlib.suppress(OSError, ValueError):  # `read_file` says why it cannot be read.
        require_within_limits(size_bytes=path.stat().st_size)
    return read_file(path)


def _large_json_in(path: Path) -> msgspec.Raw | None:
    text = as_utf8(_read_entries_file(path))
    return msgspec.Raw(text) if len(text) >= LARGE_ROWS_BYTES and re.match(rb"\s*{", text) else None


@collector_paused()
def inline_deployment(
    keys: Mapping[str, Any],
    file: Path,
    preprocessing: Preprocessing = NO_PREPROCESSING,
    *,
    parses_large_entries: bool = True,
) -> bytes:
    """Return a deployment as JSON, with the content of each file that it names.

    Unless it `parses_large_entries`, a large JSON file of entries is left as it is, for the server to check.
    """
    inlined = {key: value for key, value in keys.items() if key not in COMPILER_KEYS}
    preprocessing = preprocessing.overriding(_preprocessing_in(keys, file))
    match keys.get("program"):
        case str(pointer) if pointer:
            program = read_program(file.parent / pointer, preprocessing)
            inlined["program"] = _decode_program(program, file.parent / pointer)
            if Path(pointer).suffix.lower() == ".p4" and "sources" not in keys:
                inlined["sources"] = read_sources(file.parent / pointer, preprocessing.include_dirs)
        case dict(inline):
            _refuse_preprocessing(preprocessing, f"The program in {file}")
            program = _encode(inline, file)
        case _:
            raise InputError(f"{file} needs a `program`: a .p4 file, or the JSON that p4c-bm2-ss wrote.")
    match keys.get("entries"):
        case str(pointer) if "\n" not in pointer:
            unparsed = None if parses_large_entries else _large_json_in(file.parent / pointer)
            inlined["entries"] = unparsed or read_entries(file.parent / pointer, program)
        case str() | dict() as given:
            inlined["entries"] = read_entries(given, program)
    match keys.get("p4info"):
        case str(pointer) if "{" not in pointer and not pointer.startswith(BINARY_P4INFO_PREFIX):
            inlined["p4info"] = _p4info_text(read_file(file.parent / pointer))
        case dict(inline):
            inlined["p4info"] = _encode(inline, file).decode()
    match keys.get("tests"):
        case str(pointer):
            path = file.parent / pointer
            inlined["tests"] = parse_value(read_file(path), str(path))
            read_tests(inlined["tests"], str(path))
    return _encode(inlined, file)


def _preprocessing_in(keys: Mapping[str, Any], file: Path) -> Preprocessing:
    lists = []
    for key, example in zip(COMPILER_KEYS, ("[DEBUG, SIZE=1024]", "[../include]"), strict=True):
        try:
            lists.append(msgspec.convert(keys.get(key), list[str] | None) or [])
        except msgspec.ValidationError:
            raise InputError(f"The `{key}` in {file} must be a list, such as {example}.") from None
    return Preprocessing(tuple(lists[0]), tuple(file.parent / folder for folder in lists[1]))


def _refuse_preprocessing(preprocessing: Preprocessing, program: str) -> None:
    if preprocessing != NO_PREPROCESSING:
        raise InputError(
            f"{program} is compiled already. -D, -I, `defines` and `include_dirs` are for a .p4 file."
        )


def plain_request(body: bytes) -> bytes:
    """Return a deployment that was sent as JSON, with its entries and P4Info in the forms that are stored.

    A body that has those forms is returned as it is, and so is one that is no deployment at all.
    """
    try:
        keys = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    except (ValueError, RecursionError):
        return body
    require_bounded(body, keys)
    if [keys.pop(each) for each in _DERIVED_KEYS if each in keys]:
        body = _encode(keys, "The deployment")
    program, entries, p4info = (bytes(keys.get(key, b"{}")) for key in ("program", "entries", "p4info"))
    # A compiler repeats no key, and the program is most of a body.
    reject_repeated_keys(body.replace(program, b"{}", 1) if program[:1] == b"{" else body, "The deployment")
    changed: dict[str, object] = {}
    if not is_plain(entries) and isinstance(given := parse_json(entries, "`entries`"), str | dict):
        if isinstance(given, str) and not re.search(r"\s", given):
            return body  # The value is the name of a file.
        changed["entries"] = read_entries(given, program)
    if "p4info" in keys and p4info.startswith(b"{"):
        changed["p4info"] = p4info.decode(errors="replace")
    return _encode(keys | changed, "The deployment") if changed else body


def _decode_program(text: bytes, file: Path) -> Any:
    try:
        return msgspec.json.decode(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{file} is not valid JSON: {error}.") from None


def _p4info_text(content: bytes) -> str:
    """Only the server has protobuf, so a binary P4Info goes there as it is."""
    text = as_utf8(content)
    if _CONTROL_CHARACTER.search(text):
        return BINARY_P4INFO_PREFIX + base64.b64encode(content).decode()
    return text.decode(errors="replace")


def _encode(document: Mapping[str, Any], source: Path | str) -> bytes:
    try:
        return msgspec.json.encode(document)
    except (TypeError, ValueError, RecursionError) as error:
        raise InputError(f"{source} holds something that JSON cannot: {error}.") from None
