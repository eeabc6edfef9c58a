"""Recognises a write's idempotency key after its receipt is forgotten, even if the repeat tells no age.

The traces are those of `rollout/intent/spent_keys.py`. They are stored with a deployment's writes, so that a
receipt goes in the very commit that adds its trace. They outlast the deployment, since its name may return.
"""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

from tasuki.rollout.intent.spent_keys import KEYS_IN_A_RECORD, RECORDS_IN_A_SHARE, TRACE_BYTES, trace_of

MOST_RECORDS_OF_THE_DELETED = 4 * RECORDS_IN_A_SHARE


@dataclass
class SpentWriteKeys:
    """`records` has the traces, by the record's number, oldest first."""

    records: dict[int, bytes] = field(default_factory=dict)

    def __contains__(self, key: str) -> bool:
        trace = trace_of(key)
        return trace in self._by_first_byte.get(trace[0], b"")

    def add(self, key: str) -> dict[int, bytes | None]:
        """Return the records that have changed, with None for one that is dropped."""
        trace, last = trace_of(key), next(reversed(self.records), 0)
        self._by_first_byte[trace[0]] += trace
        if len(self.records.get(last, b"")) >= KEYS_IN_A_RECORD * TRACE_BYTES:
            last += 1
        self.records[last] = self.records.get(last, b"") + trace
        changed: dict[int, bytes | None] = {last: self.records[last]}
        if dropped := self.records.pop(oldest := last - RECORDS_IN_A_SHARE, None):
            changed[oldest] = None
            for each in _traces_in(dropped):
                del self._by_first_byte[each[0]][:TRACE_BYTES]
        return changed

    @cached_property
    def _by_first_byte(self) -> defaultdict[int, bytearray]:
        """The same traces, oldest first, so that a write need not search them all."""
        index = defaultdict[int, bytearray](bytearray)
        for trace in _traces_in(b"".join(self.records.values())):
            index[trace[0]] += trace
        return index


class KeysOfTheDeleted:
    """The traces that deleted deployments have left, which stay in the store under their ids."""

    def __init__(self) -> None:
        self._by_name: dict[str, dict[str, SpentWriteKeys]] = {}  # And then by id.
        self._ids: deque[str] = deque()  # Oldest first.
        self._record_count = 0

    def add(self, deployment: str, spent: SpentWriteKeys) -> list[tuple[str, int]]:
        """Return the ids and numbers of the oldest records, which are dropped to make room."""
        if spent.records:
            self._by_name.setdefault(name_of(deployment), {})[deployment] = spent
            self._ids.append(deployment)
            self._record_count += len(spent.records)
        dropped = []
        while self._record_count > MOST_RECORDS_OF_THE_DELETED:
            name = name_of(oldest := self._ids.popleft())
            records = self._by_name[name].pop(oldest).records
            if not self._by_name[name]:
                del self._by_name[name]
            self._record_count -= len(records)
            dropped += [(oldest, number) for number in records]
        return dropped

    def have(self, name: str, key: str) -> bool:
        return any(key in spent for spent in self._by_name.get(name, {}).values())


def name_of(deployment: str) -> str:
    return deployment.partition("@")[0]


def _traces_in(record: bytes) -> Iterator[bytes]:
    return (record[at : at + TRACE_BYTES] for at in range(0, len(record), TRACE_BYTES))
