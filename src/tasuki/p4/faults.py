"""Errors that name their place, such as "table 'acl': action 'deny': there is no field 'ipv4.tll'"."""

import ipaddress
import itertools
import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from types import TracebackType
from typing import Any, Protocol, TypeVar

import msgspec

from tasuki.errors import InputError
from tasuki.p4.limits import MAX_DOCUMENT_BYTES, MAX_FIELD_BITS

Document = bytes | Mapping[str, Any]
Value = int | bool | str
T = TypeVar("T")
_SHOWN_LENGTH = 120
_CANDIDATES, _COMPARED_CHARACTERS = 2000, 1 << 15
_LEAST_LIKENESS = 0.6
_MAC = re.compile(r"[0-9a-fA-F]{1,2}(:[0-9a-fA-F]{1,2}){5}")
_HARMLESS_ZEROS = re.compile(r"(?<![^.])00?(?=[0-7](?![^.]))")
"""Leading zeros in an IPv4 address, before a number that is the same in octal. Tools differ on any other."""


class Named(Protocol):
    @property
    def name(self) -> str: ...


N = TypeVar("N", bound=Named)


class ErrorContext:
    """Puts itself in front of the message of an `InputError` raised inside it."""

    def __init__(self, kind: str, name: str | int | None = None) -> None:
        self._kind, self._name = kind, name

    def __enter__(self) -> None:
        return None

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        if isinstance(error, InputError):
            place = self._kind if self._name is None else f"{self._kind} {shown(self._name)}"
            error.args = (f"{place}: {error}",)


def shown(value: object) -> str:
    """A tenant's value, short enough for a message."""
    if isinstance(value, int) and value.bit_length() > _SHOWN_LENGTH:
        return f"a number of {value.bit_length()} bits"
    text = repr(value)
    return text if len(text) <= _SHOWN_LENGTH else f"{text[:_SHOWN_LENGTH]}..."


def unknown(kind: str, name: object, known: Iterable[object]) -> InputError:
    candidates = [c for c in known if isinstance(c, str) and len(c) <= _SHOWN_LENGTH][:_CANDIDATES]
    nearest = None
    if isinstance(name, str) and len(name) <= _SHOWN_LENGTH:
        qualified = (candidate for candidate in candidates if candidate.endswith(f".{name}"))
        nearest = next(qualified, None) or _most_alike(name, candidates)
    return InputError(
        f"there is no {kind} {shown(name)}" + (f"; did you mean {nearest!r}?" if nearest else "")
    )


def _most_alike(name: str, candidates: Sequence[str]) -> str | None:
    """Find the candidate that has the most characters in common with `name`, in order.

    The leader runs this on a tenant's names, for which difflib can take cubic time. So the longest common
    subsequence is found with a bit for each character of `name`, in one step for each of a candidate's.
    """
    places: dict[str, int] = {}
    for at, character in enumerate(name):
        places[character] = places.get(character, 0) | 1 << at
    whole, best = (1 << len(name)) - 1, (_LEAST_LIKENESS, "")
    for candidate, compared in zip(candidates, itertools.accumulate(map(len, candidates)), strict=True):
        if compared > _COMPARED_CHARACTERS:
            break
        unmatched = whole
        for character in candidate:
            matches = unmatched & places.get(character, 0)
            unmatched = ((unmatched + matches) | (unmatched - matches)) & whole
        common = len(name) - unmatched.bit_count()
        best = max(best, (2 * common / max(1, len(name) + len(candidate)), candidate))
    return best[1] or None


def find(among: Mapping[Any, T], name: object, kind: str) -> T:
    if isinstance(name, str | int) and name in among:
        return among[name]
    raise unknown(kind, name, among)


def names_ending_in(wanted: str, names: Collection[str]) -> list[str]:
    """Return `wanted` if it is one of the names, or else the names that end in it after a dot."""
    return [wanted] if wanted in names else [name for name in names if name.endswith(f".{wanted}")]


def full_name(wanted: str, names: Collection[str], kind: str) -> str:
    """Take a name or its alias, as p4lang's tools do: any ending of it that no other name has."""
    found = names_ending_in(wanted, names)
    if len(found) > 1:
        raise InputError(f"the {kind} {shown(wanted)} could be {shown(found[0])} or {shown(found[1])}")
    if not found:
        raise unknown(kind, wanted, names)
    return found[0]


def by_name(items: Iterable[N], kind: str) -> dict[str, N]:
    found: dict[str, N] = {}
    for item in items:
        if item.name in found:
            raise InputError(f"{kind} {shown(item.name)} is defined twice")
        found[item.name] = item
    return found


def hexadecimal(text: object) -> int:
    if text == "0x":  # How a value of no bits is written.
        return 0
    try:
        if isinstance(text, str) and (value := int(text, 16)).bit_length() <= MAX_FIELD_BITS + 1:
            return value
    except ValueError:
        pass
    raise InputError(f"{shown(text)} is not a hexadecimal number of at most {MAX_FIELD_BITS} bits")


def read_number(given: Value, bits: int) -> int:
    """Read a value of an entries file: an integer, or an IPv4, IPv6 or MAC address.

    A negative one becomes its two's complement.
    """
    try:
        if not isinstance(given, str):
            value = int(given)
        elif _MAC.fullmatch(given):
            value = int.from_bytes(bytes(int(part, 16) for part in given.split(":")))
        elif "." in given or ":" in given:
            value = int(ipaddress.ip_address(_HARMLESS_ZEROS.sub("", given)))
        else:
            value = int(given, 0)
    except ValueError:
        raise InputError(f"{shown(given)} is not an integer or an IPv4, IPv6 or MAC address") from None
    if not -(1 << bits >> 1) <= value < 1 << bits:
        raise InputError(f"{shown(given)} does not fit in {bits} bits")
    return value if value >= 0 else value + (1 << bits)


def encoded(document: Document, most_bytes: int = MAX_DOCUMENT_BYTES) -> bytes:
    """A mapping goes by way of JSON, so that both forms are held to the same rules and bounds."""
    with _as_input_errors():
        text = document if isinstance(document, bytes) else msgspec.json.encode(dict(document))
    if len(text) > most_bytes:
        raise InputError(f"it has {len(text)} bytes, and the limit is {most_bytes}")
    return text


def decode(document: Document, schema: type[T], most_bytes: int = MAX_DOCUMENT_BYTES) -> T:
    text = encoded(document, most_bytes)
    with _as_input_errors():
        return msgspec.json.decode(text, type=schema)


@contextmanager
def _as_input_errors() -> Iterator[None]:
    try:
        yield
    except RecursionError:
        raise InputError("it is nested too deeply") from None
    except (msgspec.MsgspecError, TypeError, ValueError, OverflowError) as error:
        raise InputError(str(error)[:500]) from None
