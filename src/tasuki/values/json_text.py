"""JSON as editors and scripts write it: in any Unicode encoding, and with whole numbers such as 1e3.

A key that one object repeats is an error, since parsers keep its last value and drop the others in silence.
"""

import contextlib
import json
import reprlib
from typing import Any, NoReturn

import msgspec

from tasuki.errors import InputError

_LARGEST_EXACT_FLOAT = 1 << 53
_MOST_BYTES_DECODED = 2 << 20


class _TableEntries(msgspec.Struct):
    table_entries: msgspec.Raw = msgspec.Raw()


class _Deployment(msgspec.Struct):
    entries: _TableEntries = msgspec.field(default_factory=_TableEntries)


def rows_in(body: bytes) -> memoryview:
    """Return a view of a request's `table_entries`. An invalid request is left for its reader to report."""
    try:
        return memoryview(msgspec.json.decode(body, type=_Deployment).entries.table_entries)
    except (ValueError, RecursionError):
        return memoryview(b"")


def as_utf8(data: bytes) -> bytes:
    """Return text in UTF-8, without a byte order mark. Windows tools write the mark, and often UTF-16."""
    encoding = json.detect_encoding(data)
    return data if encoding == "utf-8" else data.decode(encoding, errors="replace").encode()


def compact(text: bytes) -> bytes:
    """Return JSON without its white space. Invalid JSON is left for its reader to report.

    p4c indents each level of an expression, so the spaces of a long sum can be thirty times its text.
    """
    try:
        without = msgspec.json.format(text, indent=-1)
    except (ValueError, RecursionError):
        return text
    return without if len(without) < len(text) else text


def whole_if_possible(number: float | str) -> int | float:
    """JSON has one kind of number, so 256.0 and 1e3 will do where an integer is wanted."""
    number = float(number)
    return int(number) if number.is_integer() and abs(number) <= _LARGEST_EXACT_FLOAT else number


def parse_json(text: bytes, what: str) -> Any:
    """`what` names the text in errors."""

    def as_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        keys = dict(pairs)
        if len(keys) < len(pairs):
            _refuse_repeat(pairs, what)
        return keys

    try:
        return json.loads(
            text, object_pairs_hook=as_object, parse_float=whole_if_possible, parse_constant=_refuse_constant
        )
    except (ValueError, RecursionError) as error:
        raise InputError(f"{what} is not valid JSON: {error}.") from None


def reject_repeated_keys(text: bytes, what: str) -> None:
    """Check JSON that another parser is to read, and that will report any other fault."""

    def check(pairs: list[tuple[str, Any]]) -> object:
        if len(dict(pairs)) < len(pairs):
            _refuse_repeat(pairs, what)
        return ...

    if not _surely_repeats_no_key(text):
        with contextlib.suppress(ValueError, RecursionError):
            json.loads(text, object_pairs_hook=check)


def _surely_repeats_no_key(text: bytes) -> bool:
    """Check quickly that no key repeats, by counting colons before and after a round trip.

    A parser drops a repeated key, and with it a colon. Only an escaped colon could make up the count.
    """
    if len(text) > _MOST_BYTES_DECODED or b"\\u003" in text:
        return False
    try:
        return msgspec.json.encode(msgspec.json.decode(text)).count(b":") == text.count(b":")
    except (ValueError, RecursionError):
        return False


def _refuse_repeat(pairs: list[tuple[str, Any]], what: str) -> None:
    seen = set()
    for key, value in pairs:
        if key in seen:
            second = reprlib.repr(value).replace("Ellipsis", "{...}")
            raise InputError(
                f"{what} gives the key {key[:100]!r} twice in one object, the second time as {second}."
            )
        seen.add(key)


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a number")
