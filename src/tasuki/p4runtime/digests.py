"""Digests as a controller sees them: their types, and the lists in which they are sent and acknowledged."""

import itertools
import math
from collections.abc import Collection, Container, Iterator, Sequence
from dataclasses import dataclass

import msgspec
from finsy.proto import p4d, p4i, p4r, p4t

from tasuki import digests, p4
from tasuki.entries import TableEntry, View
from tasuki.p4runtime.values import invalid, to_bytes, to_signed_bytes

Values = tuple[bytes, ...]
"""One digest, as a switch gives it: each field's bits."""

_LONGEST_LIST = 1000
_MOST_UNACKNOWLEDGED = 1 << 16
_NANOSECOND_S = 1e-9
_MEMBERS_OF_A_USUAL_DIGEST, _BYTES_OF_A_USUAL_DIGEST = 8, 256


def weight_of(values: Values) -> int:
    """Say for how many usual digests one counts, in the leader's time and memory."""
    return max(
        1, len(values) // _MEMBERS_OF_A_USUAL_DIGEST, sum(map(len, values)) // _BYTES_OF_A_USUAL_DIGEST
    )


@dataclass(frozen=True, slots=True)
class Digest:
    """`table` is None for one that the deployment's entries do not name yet.

    `signed_bits` has the width of each member that is signed, and `booleans` those that are, by position.
    `layout` differs between two versions if their P4Infos give the digest different members.
    """

    id: int
    name: str
    table: str | None
    shape: str
    signed_bits: dict[int, int]
    booleans: frozenset[int]
    layout: str = ""

    @classmethod
    def of(cls, info: p4i.Digest, types: p4t.P4TypeInfo, tables: Container[str]) -> "Digest":
        spec, table = info.type_spec, p4.digest_table(info.preamble.name)
        members, layout = members_of(spec, types), spec.SerializeToString()
        if spec.HasField("struct") and spec.struct.name in types.structs:
            layout = types.structs[spec.struct.name].SerializeToString()
        return cls(
            info.preamble.id,
            info.preamble.name,
            table if table in tables else None,
            shape=spec.WhichOneof("type_spec") or "",
            signed_bits={
                at: each.bitstring.int.bitwidth
                for at, each in enumerate(members)
                if each.bitstring.int.bitwidth
            },
            booleans=frozenset(at for at, each in enumerate(members) if each.HasField("bool")),
            layout=digests.digest(layout),
        )

    def row(self, config: p4.DigestConfig) -> TableEntry:
        """Return the row that turns it on."""
        entry = p4.digest_row(config)
        return TableEntry(p4.digest_table(self.name), entry.match, calls=entry.calls)

    def config_in(self, view: View) -> p4.DigestConfig | None:
        """Return its config, if it is turned on."""
        row = view.find(self.row(p4.DigestConfig()))
        return p4.digest_config_in(row.calls) if isinstance(row, TableEntry) else None

    def write_data(self, values: Values) -> p4d.P4Data:
        members = [self._write_member(at, int.from_bytes(value)) for at, value in enumerate(values)]
        if self.shape == "tuple":
            return p4d.P4Data(tuple=p4d.P4StructLike(members=members))
        if self.shape == "struct" or len(members) != 1:
            return p4d.P4Data(struct=p4d.P4StructLike(members=members))
        return members[0]

    def _write_member(self, position: int, value: int) -> p4d.P4Data:
        if position in self.booleans:
            return p4d.P4Data(bool=bool(value))
        if self.signed_bits.get(position, 0) > 0:
            return p4d.P4Data(bitstring=to_signed_bytes(value, self.signed_bits[position]))
        return p4d.P4Data(bitstring=to_bytes(value))


def members_of(spec: p4t.P4DataTypeSpec, types: p4t.P4TypeInfo) -> Sequence[p4t.P4DataTypeSpec]:
    """Return the types of the values that a digest of this type sends."""
    if spec.HasField("struct") and spec.struct.name in types.structs:
        return [member.type_spec for member in types.structs[spec.struct.name].members]
    return spec.tuple.members or [spec]


def read_config(message: p4r.DigestEntry) -> p4.DigestConfig:
    given = {name: getattr(message.config, name) for name in p4.DigestConfig.__struct_fields__}
    try:
        return msgspec.convert(given, p4.DigestConfig)
    except msgspec.ValidationError as error:
        raise invalid(f"{error}.") from None


def write_config(digest: Digest, config: p4.DigestConfig) -> p4r.DigestEntry:
    return p4r.DigestEntry(
        digest_id=digest.id, config=p4r.DigestEntry.Config(**msgspec.structs.asdict(config))
    )


class DigestLists:
    """Gathers one digest's messages into lists, and holds back those that the controller is already told of.

    A message is held back from when it comes until its list is acknowledged, or has waited too long for that.
    A deployment's digests share one room for those, and one for what is gathered. It has `sharers` of them.
    """

    def __init__(self, list_ids: Iterator[int]) -> None:
        self._list_ids = list_ids
        self.sharers = 1
        self._weight = 1  # of each message, since all are of one size
        self._gathered: dict[Values, float] = {}  # with when each came
        self._sent: dict[int, tuple[float, list[Values]]] = {}  # by list id, with when each was sent
        self._held_back: set[Values] = set()

    def add(self, values: Values, config: p4.DigestConfig, now_s: float) -> bool:
        """Say whether it is to be sent, as it is unless it repeats another."""
        self._weight = weight_of(values)
        self._expire(config, now_s)
        if is_new := values not in self._held_back and values not in self._gathered:
            self._gathered[values] = now_s
        return is_new

    def acknowledge(self, list_id: int) -> None:
        _, messages = self._sent.pop(list_id, (0, []))
        self._held_back.difference_update(messages)

    def due_s(self, config: p4.DigestConfig) -> float:
        """Say when the next list is to be sent, unless more messages fill it sooner."""
        if len(self._gathered) >= _list_size(config) or self._fills_its_share(self._gathered):
            return -math.inf
        return next(iter(self._gathered.values()), math.inf) + config.max_timeout_ns * _NANOSECOND_S

    def take_due(
        self, config: p4.DigestConfig, now_s: float, *, at_once: bool = False
    ) -> Iterator[tuple[int, list[Values]]]:
        """Yield each list that is to be sent now, with its id. `at_once` leaves nothing gathered."""
        while self._gathered and (at_once or self.due_s(config) <= now_s):
            list_id, messages = (
                next(self._list_ids),
                list(itertools.islice(self._gathered, _list_size(config))),
            )
            for values in messages:
                del self._gathered[values]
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

    def _fills_its_share(self, messages: Collection[Values]) -> bool:
        return len(messages) * self._weight * self.sharers >= _MOST_UNACKNOWLEDGED


def _list_size(config: p4.DigestConfig) -> int:
    """With no time to gather them, each message is a list of its own."""
    return min(config.max_list_size or _LONGEST_LIST, _LONGEST_LIST) if config.max_timeout_ns else 1
