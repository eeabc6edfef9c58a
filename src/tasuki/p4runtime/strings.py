"""Values that a controller gives as strings: those of a type with `@p4runtime_translation(uri, string)`.

A switch knows only numbers, so each string is given one, and messages are translated as they come and go. A
string in decimal is that number, which is how to name a port. Any other string gets the highest free number,
and never 0, which a field has before it is set. A number that no string has is shown in decimal.

Numbers are stored by type, but rows follow an edit by the names of their keys and parameters. So each field's
type is stored too, and a field takes its strings along to whatever type another version gives it.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain
from typing import Any, Literal, NamedTuple

from finsy.proto import p4d, p4r
from google.protobuf.message import Message
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4runtime.values import invalid, to_bytes

LONGEST_STRING_BYTES = 255
MOST_STRING_BYTES = 512 << 10
"""The most bytes of all a deployment's strings. Each string counts for a few bytes more than its length."""
_BYTES_BESIDE_A_STRING = 8
_MOST_NUMBER_BITS = 63
_NO_ROOM = " Other strings have taken the room, in present entries or in those that an undo can bring back."
_ASIDE_SEPARATOR = "\n"
"""Strings that a merge sets aside are stored under their type's name and their fields', joined by this."""

Numbers = Mapping[str, Mapping[bytes, int]]
"""Each string's number, by the name of its type."""
FieldTypes = Mapping[str, str]
"""The name of each string field's type, by `field_name`."""


def field_name(kind: Literal["key", "parameter", "metadata", "member"], owner: str, name: str) -> str:
    """Name a field of a table, action, header or digest in a way that lasts through edits."""
    return f"{kind} {owner} {name}"


class StringType(NamedTuple):
    name: str
    bits: int
    field: str = ""
    """The `field_name` of the field that has this type."""


class TranslatedField(NamedTuple):
    """A field of a message that has a value of a translated type."""

    message: Any
    field: str
    type: StringType

    @property
    def value(self) -> bytes:
        value: bytes = getattr(self.message, self.field)
        return value


@dataclass(frozen=True, slots=True)
class StringFields:
    """Where a P4Info has strings, keyed by the id of a table, action or digest, and then by the field's id.

    The fields of a controller's header are by its name, and the members of a digest by their position
    among its type's `leaves`.
    """

    keys: Mapping[tuple[int, int], StringType] = field(default_factory=dict)
    parameters: Mapping[tuple[int, int], StringType] = field(default_factory=dict)
    metadata: Mapping[tuple[str, int], StringType] = field(default_factory=dict)
    members: Mapping[tuple[int, int], StringType] = field(default_factory=dict)
    types: FieldTypes = field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.keys or self.parameters or self.metadata or self.members)

    def places(self, message: Message) -> Iterator[TranslatedField]:
        """Yield the strings in an entity, a packet or a list of digests."""
        match message:
            case p4r.TableEntry():
                yield from self._in_the_match(message)
                yield from self.places(message.action)
            case p4r.Action():
                for each in message.params:
                    if of := self.parameters.get((message.action_id, each.param_id)):
                        yield TranslatedField(each, "value", of)
            case p4r.PacketIn() | p4r.PacketOut():
                header = "packet_in" if isinstance(message, p4r.PacketIn) else "packet_out"
                for given in message.metadata:
                    if of := self.metadata.get((header, given.metadata_id)):
                        yield TranslatedField(given, "value", of)
            case p4r.DigestList():
                for data in message.data:
                    for position, member in enumerate(_leaves_of(data)):
                        if of := self.members.get((message.digest_id, position)):
                            yield TranslatedField(member, "bitstring", of)
            case _:
                for part in _parts_of(message):
                    yield from self.places(part)

    def _in_the_match(self, entry: p4r.TableEntry) -> Iterator[TranslatedField]:
        for match in entry.match:
            kind = match.WhichOneof("field_match_type")
            if kind in ("exact", "optional") and (of := self.keys.get((entry.table_id, match.field_id))):
                yield TranslatedField(getattr(match, kind), "value", of)


def _leaves_of(data: p4d.P4Data) -> list[p4d.P4Data]:
    if data.WhichOneof("data") not in ("struct", "tuple"):
        return [data]
    return [leaf for each in data.struct.members or data.tuple.members for leaf in _leaves_of(each)]


def _parts_of(message: Message) -> Iterator[Message]:
    for _, value in message.ListFields():
        if isinstance(value, Message):
            yield value
        elif not isinstance(value, str | bytes | int | float):
            yield from (each for each in value if isinstance(each, Message))


class UnknownStringError(GRPCError):
    """No entry can have this string, since it has no number."""


@dataclass(frozen=True)
class Translator:
    """Translates the messages of one version, in place, with a deployment's strings as they were."""

    fields: StringFields
    numbers: Numbers

    @cached_property
    def _strings(self) -> dict[str, dict[int, bytes]]:
        return {name: {number: text for text, number in each.items()} for name, each in self.numbers.items()}

    def to_numbers(self, message: Message, if_unknown: Status = Status.NOT_FOUND) -> None:
        for place in self.fields.places(message) if self.fields else ():
            text, of = place.value, place.type
            if not 0 < len(text) <= LONGEST_STRING_BYTES:
                raise invalid(f"A {of.name} is a string of 1 to {LONGEST_STRING_BYTES} bytes.")
            number = self.numbers.get(of.name, {}).get(text)
            if number is None and (number := _decimal(text, of)) in self._strings.get(of.name, {}):
                number = None
            if number is None:
                why = f"The {of.name} {text.decode(errors='replace')!r} has no number."
                is_full = if_unknown is Status.RESOURCE_EXHAUSTED
                raise UnknownStringError(if_unknown, why + _NO_ROOM * is_full)
            setattr(place.message, place.field, to_bytes(number))

    def to_strings(self, message: Message) -> None:
        for place in self.fields.places(message) if self.fields else ():
            number = int.from_bytes(place.value)
            text = self._strings.get(place.type.name, {}).get(number) or _spelled(number)
            setattr(place.message, place.field, text)


def _spelled(number: int) -> bytes:
    """Python will not write a very long number in decimal."""
    return (b"%d" if number.bit_length() <= 4096 else b"%#x") % number


def _decimal(text: bytes, of: StringType) -> int | None:
    """Return the number that a string spells in its shortest form, if its type has room for that."""
    is_decimal = text.isdigit() and (text == b"0" or not text.startswith(b"0"))
    return int(text) if is_decimal and not int(text) >> min(of.bits, _MOST_NUMBER_BITS) else None


def carried_over(numbers: Numbers, old: FieldTypes, new: FieldTypes) -> tuple[Numbers, FieldTypes]:
    """Give each of a version's types the strings of the types that its fields had.

    Return the numbers and the fields' types as they are then to be stored. Fields that the version lacks go
    with the rest of their type, since an undo may bring their rows back. If two merged types disagree, the
    moved fields' strings are set aside, and come back when just those fields return to their former type.
    """
    if new.items() <= old.items():
        return numbers, old
    moves = sorted({(old[each], name) for each, name in new.items() if each in old})
    heirs = dict(moves) | {before: after for before, after in moves if before == after}
    carried = {name: each for name, each in numbers.items() if heirs.get(name, name) == name}
    for before, after in moves:
        if before == after or before not in numbers:
            continue
        moved = {each for each, name in new.items() if (old.get(each), name) == (before, after)}
        restored = [
            name
            for name in carried
            if name.startswith(after + _ASIDE_SEPARATOR) and moved <= fields_set_aside(name)
        ]
        own, *others = *map(carried.pop, restored), numbers[before]
        for strings in (own, *others):
            carried[after] = _merged(carried[after], strings) if after in carried else strings
        if not own.items() <= carried[after].items():
            carried[_ASIDE_SEPARATOR.join([before, *sorted(moved)])] = own
    return carried, {**{each: heirs.get(name, name) for each, name in old.items()}, **new}


def fields_set_aside(name: str) -> set[str]:
    """Return the fields whose former strings `Numbers` has under this name. A type's own name has none."""
    return set(name.split(_ASIDE_SEPARATOR)[1:])


def with_strings_written(wanted: Sequence[tuple[StringType, bytes]], numbers: Numbers) -> Numbers:
    """Let the strings that are written to a field replace those that a merge has set aside for it."""
    updated = dict(numbers)
    for name in numbers:
        if fields := fields_set_aside(name):
            given = ((text, numbers.get(of.name, {})) for of, text in wanted if of.field in fields)
            updated[name] = _merged({text: own[text] for text, own in given if text in own}, numbers[name])
    return updated


def _merged(own: Mapping[bytes, int], added: Mapping[bytes, int]) -> dict[bytes, int]:
    taken = set(own.values())
    return {**{text: number for text, number in added.items() if number not in taken}, **own}


def with_numbers_for(
    wanted: Iterable[tuple[StringType, bytes]],
    numbers: Numbers,
    in_use: Mapping[str, Set[int]],
    *,
    frees: bool = False,
) -> tuple[Numbers, bool]:
    """Number the `wanted` strings that have no number, as far as there is room. Say whether all got one.

    A number that is `in_use` in an entry goes only to its own decimal string. With `frees`, the strings
    whose numbers are not in use are forgotten first.
    A string gets a new number if its type has become too narrow for the old. No other string takes the old
    number, which an undo may bring back.
    """
    wanted = [(of, text) for of, text in dict.fromkeys(wanted) if 0 < len(text) <= LONGEST_STRING_BYTES]
    new = {name: dict(each) for name, each in numbers.items()}
    for of, text in wanted:
        if (too_wide := new.get(of.name, {}).get(text, 0)) >> of.bits:
            del new[of.name][text]
            new[of.name].setdefault(_spelled(too_wide), too_wide)
    if frees:
        named = {(of.name, text) for of, text in wanted}
        for name, each in new.items():
            new[name] = {t: n for t, n in each.items() if n in in_use.get(name, ()) or (name, t) in named}
    taken = {name: set(each.values()) for name, each in new.items()}
    size_bytes = sum(len(text) + _BYTES_BESIDE_A_STRING for each in new.values() for text in each)
    taken_by_any = set[int]().union(*taken.values())
    free: dict[StringType, Iterator[int]] = {}
    has_all = True
    for of, text in _decimals_first(wanted):
        if text in new.setdefault(of.name, {}):
            continue
        used, number = taken.setdefault(of.name, set()), _decimal(text, of)
        if number is None:
            unnamed, high = in_use.get(of.name, ()), _upper_half(of)
            in_other_types = [each[text] for each in new.values() if each.get(text, 0) in high]
            candidates = chain(in_other_types, free.setdefault(of, _candidates(of, taken_by_any)))
            number = next((each for each in candidates if each not in used and each not in unnamed), None)
        if number is None or number in used or size_bytes + len(text) > MOST_STRING_BYTES:
            has_all = False
            continue
        new[of.name][text], size_bytes = number, size_bytes + len(text) + _BYTES_BESIDE_A_STRING
        used.add(number)
        taken_by_any.add(number)
    return new, has_all


def _upper_half(of: StringType) -> range:
    """A type's high numbers, from the highest down."""
    count = 1 << min(of.bits, _MOST_NUMBER_BITS)
    return range(count - 1, max(count // 2 - 1, 0), -1)


def _candidates(of: StringType, taken_by_any: Set[int]) -> Iterator[int]:
    """High numbers that no type has come first, so that two types agree if an edit merges them."""
    high = _upper_half(of)
    yield from (each for each in high if each not in taken_by_any)
    yield from range(high.start, 0, -1)


def _decimals_first(wanted: Sequence[tuple[StringType, bytes]]) -> list[tuple[StringType, bytes]]:
    """A string in decimal can have only one number, which no other in the batch may then take."""
    return sorted(wanted, key=lambda each: _decimal(each[1], each[0]) is None)
