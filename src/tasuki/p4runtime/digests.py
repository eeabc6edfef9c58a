"""Digests as a controller sees them: their types, and the lists in which they are sent and acknowledged."""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Container, Iterable, Iterator, Sized
from dataclasses import dataclass
from functools import lru_cache

import msgspec
from finsy.proto import p4d, p4i, p4r

from tasuki import p4
from tasuki.entries import ContentsView, TableEntry
from tasuki.p4runtime.data_types import DataType, DataTypes
from tasuki.p4runtime.values import field_head, invalid
from tasuki.values import digests

Values = tuple[tuple[int, ...], bytes]
"""One digest, as a switch gives it: each member's width, and the members in whole little-endian words."""

_LONGEST_LIST = 1000
_MOST_UNACKNOWLEDGED = 1 << 16
_NANOSECOND_S = 1e-9
_WORD_BITS, _WORD_BYTES = 64, 8
_MEMBERS_OF_A_USUAL_DIGEST, _BYTES_OF_A_USUAL_DIGEST = 8, 256


def weight_of(widths: tuple[int, ...]) -> int:
    """Say for how many usual digests one counts, in the leader's time and memory."""
    size_bytes = sum(each.stop - each.start for each in _places(widths))
    return max(1, len(widths) // _MEMBERS_OF_A_USUAL_DIGEST, size_bytes // _BYTES_OF_A_USUAL_DIGEST)


@lru_cache(maxsize=256)
def _places(widths: tuple[int, ...]) -> list[slice]:
    """Say which bytes of a digest each member has."""
    starts = itertools.accumulate(
        (_WORD_BYTES * max(1, -(-bits // _WORD_BITS)) for bits in widths), initial=0
    )
    return [slice(start, start - bits // -8) for start, bits in zip(starts, widths, strict=False)]


class _Heads(dict[int, bytes]):
    """By a content's length, the bytes before it in a message that has it in these nested fields."""

    def __init__(self, *field_numbers: int) -> None:
        self._field_numbers = field_numbers

    def __missing__(self, length: int) -> bytes:
        head = b""
        for number in reversed(self._field_numbers):
            head = field_head(number, len(head) + length) + head
        if length <= _BYTES_OF_A_USUAL_DIGEST:
            self[length] = head
        return head


_MEMBER_HEADS = _Heads(p4d.P4StructLike.MEMBERS_FIELD_NUMBER, p4d.P4Data.BITSTRING_FIELD_NUMBER)
_DATA_HEADS = {
    "struct": _Heads(p4r.DigestList.DATA_FIELD_NUMBER, p4d.P4Data.STRUCT_FIELD_NUMBER),
    "tuple": _Heads(p4r.DigestList.DATA_FIELD_NUMBER, p4d.P4Data.TUPLE_FIELD_NUMBER),
}


@dataclass(frozen=True, slots=True)
class DigestInfo:
    """`table` is None for a digest that the deployment's entries do not name yet.

    `layout` differs between two versions if their P4Infos give the digest different members.
    """

    id: int
    name: str
    table: str | None
    type: DataType
    layout: str = ""

    @classmethod
    def of(cls, info: p4i.Digest, types: DataTypes, tables: Container[str], name: str = "") -> "DigestInfo":
        """`name` is the program's name for it, if that is not the P4Info's."""
        name = name or info.preamble.name
        spec, table, structs = info.type_spec, p4.digest_table(name), types.info.structs
        data_type, described = types.of(spec), structs.get(spec.struct.name) or spec
        layout = digests.digest(described.SerializeToString() + data_type.fingerprint.encode())
        return cls(info.preamble.id, name, table if table in tables else None, data_type, layout)

    def row(self, config: p4.DigestConfig) -> TableEntry:
        """Return the row that turns it on."""
        entry = p4.digest_row(config)
        return TableEntry(p4.digest_table(self.name), entry.match, calls=entry.calls)

    def config_in(self, view: ContentsView) -> p4.DigestConfig | None:
        """Return its config, if it is turned on."""
        row = view.find(self.row(p4.DigestConfig()))
        return p4.digest_config_in(row.calls) if isinstance(row, TableEntry) else None

    @property
    def is_plain(self) -> bool:
        """Whether it is a struct or a tuple of unsigned numbers, which takes a tenth of the time to write."""
        return self.type.is_plain

    def add_to(self, listed: p4r.DigestList, messages: Iterable[Values]) -> None:
        if not self.is_plain:
            listed.data.extend(map(self.write_data, messages))
            return
        heads, encoded = _DATA_HEADS[self.type.kind], list[bytes]()
        for widths, words in messages:
            numbers = [words[place].rstrip(b"\0")[::-1] or b"\0" for place in _places(widths)]
            members = b"".join([_MEMBER_HEADS[len(number)] + number for number in numbers])
            encoded += heads[len(members)], members
        listed.MergeFromString(b"".join(encoded))

    def write_data(self, values: Values) -> p4d.P4Data:
        widths, words = values
        return self.type.write([int.from_bytes(words[place], "little") for place in _places(widths)])


def names_of_unnamed(
    info: p4i.P4Info, types: DataTypes, externs: p4.ProgramExterns, named: Container[str]
) -> dict[str, str]:
    """p4c calls a digest with no named type `digest_N` in the P4Info, and something else in the program.

    Return by that name the program's, for each that its members' widths tell from all the others.
    That is p4c's own name if the settings have `named` it so, as an entries file may.
    """
    described: defaultdict[str, list[str]] = defaultdict(list)
    for each in info.digests:
        if each.preamble.name not in externs.digests:
            described[p4.unnamed_digest(types.of(each.type_spec).widths())].append(each.preamble.name)
    sent = externs.digest_names
    given = {
        externs.unnamed_digests.get(each.id): name for name, each in externs.digests.items() if name in named
    }
    return {
        names[0]: given.get(own, own) for own, names in described.items() if len(names) == 1 and own in sent
    }


def read_config(message: p4r.DigestEntry) -> p4.DigestConfig:
    given = {name: getattr(message.config, name) for name in p4.DigestConfig.__struct_fields__}
    try:
        return msgspec.convert(given, p4.DigestConfig)
    except msgspec.ValidationError as error:
        raise invalid(f"{error}.") from None


def write_config(digest: DigestInfo, config: p4.DigestConfig) -> p4r.DigestEntry:
    return p4r.DigestEntry(
        digest_id=digest.id, config=p4r.DigestEntry.Config(**msgspec.structs.asdict(config))
    )


class DigestLists:
    """Gathers one digest's messages into lists, and suppresses duplicates of messages already sent.

    Duplicates of a message are suppressed from its arrival until its list is acknowledged, or the
    acknowledgement times out. A deployment's digests, of which there are `sharers`, share one limit on such
    messages and one on gathered messages. Messages are sent in the order in which they were added.
    """

    def __init__(self, list_ids: Iterator[int]) -> None:
        self._list_ids = list_ids
        self.sharers = 1
        self.weight = 1  # of each message, since all are of one size
        self._gathered: deque[tuple[float, Values]] = deque()  # with when each came
        self._unsent: set[Values] = set()
        self._sent: dict[int, tuple[float, list[Values]]] = {}  # by list id, with when each was sent
        self._held_back: set[Values] = set()

    def add(self, values: Values, config: p4.DigestConfig, now_s: float) -> bool:
        """Say whether it is to be sent, as it is unless it repeats another."""
        if values in self._held_back:
            self._expire(config, now_s)
        if (values in self._held_back or values in self._unsent) and config.merges_repeats:
            return False
        self._gathered.append((now_s, values))
        self._unsent.add(values)
        return True

    def acknowledge(self, list_id: int) -> None:
        _, messages = self._sent.pop(list_id, (0, []))
        self._held_back.difference_update(messages)

    def acknowledge_all(self) -> None:
        self._sent.clear()
        self._held_back.clear()

    def due_s(self, config: p4.DigestConfig) -> float:
        """Say when the next list is to be sent, unless more messages fill it sooner."""
        if len(self._gathered) >= _list_size(config) or self._fills_its_share(self._gathered):
            return -math.inf
        return self._gathered[0][0] + config.max_timeout_ns * _NANOSECOND_S if self._gathered else math.inf

    def take_due(
        self, config: p4.DigestConfig, now_s: float, *, at_once: bool = False
    ) -> Iterator[tuple[int, list[Values]]]:
        """Yield each list that is to be sent now, with its id. `at_once` leaves nothing gathered."""
        while self._gathered and (at_once or self.due_s(config) <= now_s):
            self._expire(config, now_s)
            list_id, count = next(self._list_ids), min(len(self._gathered), _list_size(config))
            messages = [self._gathered.popleft()[1] for _ in range(count)]
            self._unsent.difference_update(messages)
            self._sent[list_id] = now_s, messages
            self._held_back.update(messages)
            yield list_id, messages

    def _expire(self, config: p4.DigestConfig, now_s: float) -> None:
        while self._sent:
            list_id, (sent_s, _) = next(iter(self._sent.items()))
            is_late = now_s >= sent_s + config.ack_timeout_ns * _NANOSECOND_S
            if not is_late and not self._fills_its_share(self._held_back):
                return
            self.acknowledge(list_id)

    def _fills_its_share(self, messages: Sized) -> bool:
        return len(messages) * self.weight * self.sharers >= _MOST_UNACKNOWLEDGED


def _list_size(config: p4.DigestConfig) -> int:
    """With no time to gather them, each message is a list of its own."""
    return min(config.max_list_size or _LONGEST_LIST, _LONGEST_LIST) if config.max_timeout_ns else 1
