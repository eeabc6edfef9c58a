"""The one form in which entries are kept, logged and sent to switches: keys and values, both bytes.

Whatever can be written is an *item* in a *space*, such as the rows of one table. So the log, its compaction
and the way to the switches know nothing of tables, and a million rows give Python's collector nothing to
walk. A new kind of thing to write needs an `ItemKind`, a case in `pack` and `unpack`, and a check in
`Schema`.
"""

import enum
import operator
import re
import struct
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from tasuki.entries import _keys
from tasuki.entries.updates import DefaultAction, Entity, ProfileMember, SelectorGroup, TableEntry
from tasuki.p4 import (
    EGRESS_SESSIONS,
    INGRESS_SESSIONS,
    Call,
    Entry,
    Masked,
    Match,
    Range,
    TableSignature,
    rekeying,
)
from tasuki.p4.entries import ROW_ID_BITS
from tasuki.p4.metering.rates import direct_rate_match

ORDER_BITS = 24
FIRST_WRITTEN_ORDER = 1 << ORDER_BITS
"""An inserted row's order is its revision and then its place in the write, so it is after all of a file's."""

_ORDER_BYTES, _pack_order = 8, struct.Struct("!Q").pack
_LARGEST_PLAIN_NUMBER = (1 << 64) - 1

_Number = int | bytes
PackedCall = tuple[str, tuple[_Number, ...]]


class ItemKind(enum.IntEnum):
    """The kinds of item. Their numbers are stored, and must not change."""

    ROW = 0
    DEFAULT = 1
    MEMBER = 2
    GROUP = 3
    NOTE = 4
    """No entity, but a fact about a write: see `written.py`."""


class Space(NamedTuple):
    """`name` is that of a table or of an action profile."""

    kind: ItemKind
    name: str

    def __str__(self) -> str:
        noun = "table" if self.kind in (ItemKind.ROW, ItemKind.DEFAULT) else "action profile"
        return f"{noun} {self.name!r}"


SESSION_SPACES = Space(ItemKind.ROW, INGRESS_SESSIONS), Space(ItemKind.ROW, EGRESS_SESSIONS)
"""Each pipeline that clones has a table of sessions. A log has every session in both, whichever exist."""


class CallSource(NamedTuple):
    """A member or a group whose calls an item takes, `weight` times over."""

    space: Space
    key: bytes
    weight: int = 1


class Body(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What an item holds.

    With `sources`, its `calls` are a copy of the sources' calls, so a switch needs no lookup.
    """

    sources: tuple[CallSource, ...]
    calls: tuple[PackedCall, ...]
    metadata: bytes = b""
    idle_timeout_ns: int = 0


class ShallowBody(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `Body` whose calls, which may be thousands, are left encoded."""

    sources: tuple[CallSource, ...]
    calls: msgspec.Raw
    metadata: bytes = b""
    idle_timeout_ns: int = 0


class ItemChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Gives a key a value, or with None deletes it. `is_new` says that the key had no value before."""

    key: bytes
    value: bytes | None
    is_new: bool = False


class WorkSlice:
    """Says when long work on items should pause.

    An item that holds a group may cost as much as thousands of others. So may a row whose table has many
    keys or `key_changes`, although it is small, and so a step also ends by the time that it has taken.
    """

    MOST_BYTES = 64 << 10
    LONGEST_S = 0.02

    def __init__(self, most_items: int) -> None:
        self._most_items = most_items
        self._items = self._bytes = 0
        self._ends_s = 0.0

    def is_full_after(self, value: bytes | None, replaced: bytes | None = None, *, count: int = 1) -> bool:
        """Count more items. Once it has said yes, the next step begins."""
        now_s = time.monotonic()
        if not self._items:
            self._ends_s = now_s + self.LONGEST_S
        self._items += count
        self._bytes += len(value or b"") + len(replaced or b"")
        if self._items < self._most_items and self._bytes < self.MOST_BYTES and now_s < self._ends_s:
            return False
        self._items = self._bytes = 0
        return True


Changes = Mapping[Space, list[ItemChange]]

encode = msgspec.msgpack.Encoder().encode
decode_body = msgspec.msgpack.Decoder(Body).decode
decode_shallow = msgspec.msgpack.Decoder(ShallowBody).decode
decode_changes = msgspec.msgpack.Decoder(list[ItemChange]).decode
_decode_numbers = msgspec.msgpack.Decoder(list[_Number]).decode
_decode_id = msgspec.msgpack.Decoder(int).decode
# An encoded body begins with how many parts it has, and then with how many sources.
_PARTS_WITH_TIMEOUT, _NO_SOURCES = encode(Body((), ()))[:2]
_COUNT_BYTES = {0xDC: 2, 0xDD: 4}
"""The MessagePack array markers that a length follows. Any other marker is `_NO_SOURCES` plus the length."""

_NOT_NEW, _CHANGE_HEAD = encode(False), encode(ItemChange(b"", None))[:1]
_AFTER_A_CHANGE_THAT_IS_NOT_NEW = re.compile(re.escape(_NOT_NEW + _CHANGE_HEAD) + rb"[\xc4-\xc6]")


def are_surely_all_new(changes: bytes) -> bool:
    """Say whether each of some encoded changes `is_new`, without decoding them. A few keys get a false no."""
    return not (changes.endswith(_NOT_NEW) or _AFTER_A_CHANGE_THAT_IS_NOT_NEW.search(changes))


def count_and_start(encoded: bytes, at: int = 0) -> tuple[int, int]:
    """Return the length of the encoded list that is `at` some byte, and where its first member begins."""
    if (head := encoded[at]) not in _COUNT_BYTES:
        return head - _NO_SOURCES, at + 1
    start = at + 1 + _COUNT_BYTES[head]
    return int.from_bytes(encoded[at + 1 : start]), start


# Values


def encode_body(body: Body | ShallowBody) -> bytes:
    """Encode a body.

    An idle time-out of 0 is left out, so that rows with a time-out are found without decoding.
    """
    return encode(body if body.idle_timeout_ns else (body.sources, body.calls, body.metadata))


def value_of(order: int, body: bytes) -> bytes:
    """Join an encoded body to its order. Of two rows with one priority, the row of lower order wins."""
    return order.to_bytes(_ORDER_BYTES) + body


def values_of(orders: Iterable[int], bodies: Iterable[bytes]) -> list[bytes]:
    """Return the `value_of` each order and its body."""
    return list(map(operator.add, map(_pack_order, orders), bodies))


def order_in(value: bytes) -> int:
    return int.from_bytes(value[:_ORDER_BYTES])


def body_in(value: bytes) -> bytes:
    return value[_ORDER_BYTES:]


def calls_in(value: bytes) -> tuple[Call, ...]:
    return unpack_calls(decode_body(body_in(value)).calls)


def sources_in(body: bytes) -> tuple[CallSource, ...]:
    """Return a body's sources. Most bodies have none, and are not decoded."""
    return () if body[1] == _NO_SOURCES else decode_shallow(body).sources


def own_calls_in(kind: ItemKind, value: bytes) -> int:
    """Count the calls of the list that an item needs on a switch, without decoding them.

    A lone call is part of its row, and a row that names a group shares the group's list.
    """
    if kind is ItemKind.GROUP:
        return sum(source.weight for source in sources_in(body_in(value)))
    if kind is not ItemKind.ROW or has_sources(value):
        return 0
    count, _ = count_and_start(value, _ORDER_BYTES + 2)
    return count if count > 1 else 0


def has_sources(value: bytes) -> bool:
    return value[_ORDER_BYTES + 1] != _NO_SOURCES


def has_idle_timeout(value: bytes) -> bool:
    return value[_ORDER_BYTES] == _PARTS_WITH_TIMEOUT


# Entities


def address_of(entity: Entity) -> tuple[Space, bytes]:
    """Return the space and the key by which an entity is known."""
    match entity:
        case TableEntry():
            return Space(ItemKind.ROW, entity.table), row_key(entity.match, entity.priority)
        case DefaultAction():
            return Space(ItemKind.DEFAULT, entity.table), b""
        case ProfileMember():
            return Space(ItemKind.MEMBER, entity.profile), encode(entity.id)
        case SelectorGroup():
            return Space(ItemKind.GROUP, entity.profile), encode(entity.id)


def pack(entity: Entity, profile: str = "") -> bytes:
    """Encode what an entity holds. `profile` is that of its table, if it names a member or a group."""
    match entity:
        case TableEntry():
            named = [(ItemKind.MEMBER, entity.member), (ItemKind.GROUP, entity.group)]
            sources = tuple(
                [CallSource(Space(kind, profile), encode(n)) for kind, n in named if n is not None]
            )
            body = Body(sources, pack_calls(entity.calls), entity.metadata, entity.idle_timeout_ns)
        case DefaultAction():
            body = Body((), pack_calls(entity.calls), entity.metadata)
        case ProfileMember():
            body = Body((), pack_calls([entity.call] if entity.call else []))
        case SelectorGroup():
            members = Space(ItemKind.MEMBER, entity.profile)
            sources = tuple(CallSource(members, encode(member), weight) for member, weight in entity.members)
            body = Body(sources, (), entity.metadata)
    return encode_body(body)


def unpack(space: Space, key: bytes, body: bytes, tables: Mapping[str, TableSignature]) -> Entity:
    """Decode an item. A row that names a member or a group also comes with the calls that it stands for."""
    held = decode_body(body)
    calls = unpack_calls(held.calls)
    match space.kind:
        case ItemKind.ROW:
            match, priority = unpack_row_key(key, tables[space.name])
            named = {source.space.kind: _decode_id(source.key) for source in held.sources}
            member, group = named.get(ItemKind.MEMBER), named.get(ItemKind.GROUP)
            return TableEntry(
                space.name, match, priority, calls, member, group, held.metadata, held.idle_timeout_ns
            )
        case ItemKind.DEFAULT:
            return DefaultAction.of(space.name, calls, held.metadata)
        case ItemKind.MEMBER:
            return ProfileMember(space.name, _decode_id(key), calls[0] if calls else None)
        case _:
            members = tuple((_decode_id(source.key), source.weight) for source in held.sources)
            return SelectorGroup(space.name, _decode_id(key), members, held.metadata)


def row_key(match: Iterable[Match], priority: int) -> bytes:
    """Encode the priority, and then for each key its mask and value, or its lower and upper bound."""
    numbers: list[_Number] = [priority]
    for part in match:
        first, second = (part.mask, part.value) if isinstance(part, Masked) else (part.low, part.high)
        numbers += (_packed(first), _packed(second))
    return encode(numbers)


def rates_key(row_id: int) -> bytes:
    """Return the key of a row's item in the table of its direct meter's rates."""
    return row_key(direct_rate_match(row_id), 0)


def numbers_in(key: bytes) -> list[int]:
    """Return what `row_key` encoded."""
    return [number if isinstance(number, int) else int.from_bytes(number) for number in _decode_numbers(key)]


def unpack_row_key(key: bytes, table: TableSignature) -> tuple[tuple[Match, ...], int]:
    priority, *numbers = numbers_in(key)
    match: list[Match] = []
    for part, first, second in zip(table.keys, numbers[::2], numbers[1::2], strict=True):
        match.append(Range(first, second) if part.kind == "range" else Masked(second, first))
    return tuple(match), priority


def state_id(key: bytes, table: TableSignature) -> int:
    """Return the number under which a row's count, rates and buckets are kept."""
    return rekeying.state_id(*unpack_row_key(key, table), table.key_changes)


def state_ids(keys: list[bytes], table: TableSignature) -> Sequence[int]:
    """Return each key's `state_id`. Usual keys take a tenth of the time that way."""
    ranges = sum((key.kind == "range") << place for place, key in enumerate(table.keys))
    ids = None if table.key_changes else _keys.row_ids(keys, ranges, xxh3_64_intdigest, ROW_ID_BITS)
    return [state_id(key, table) for key in keys] if ids is None else memoryview(ids).cast("Q")


def item_of(row: Entry, order: int) -> tuple[bytes, bytes]:
    """Return the key and the value of a file's row."""
    body = Body((), pack_calls(row.calls), idle_timeout_ns=row.idle_timeout_ns)
    return row_key(row.match, row.priority), value_of(order, encode_body(body))


def entry_in(key: bytes, value: bytes, table: TableSignature) -> Entry:
    """Return a row as a packet meets it."""
    (match, priority), body = unpack_row_key(key, table), decode_body(body_in(value))
    return Entry(match, unpack_calls(body.calls), priority, body.idle_timeout_ns)


def pack_calls(calls: Iterable[Call]) -> tuple[PackedCall, ...]:
    return tuple([(call.action, tuple(map(_packed, call.arguments))) for call in calls])


def unpack_calls(calls: Iterable[PackedCall]) -> tuple[Call, ...]:
    return tuple([Call(action, tuple(map(_unpacked, arguments))) for action, arguments in calls])


def _packed(number: int) -> _Number:
    """MessagePack's integers end at 64 bits."""
    return number if number <= _LARGEST_PLAIN_NUMBER else number.to_bytes((number.bit_length() + 7) // 8)


def _unpacked(number: _Number) -> int:
    return number if isinstance(number, int) else int.from_bytes(number)
