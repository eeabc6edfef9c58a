"""The store on etcd, under the key prefix `tasuki/`.

A call that etcd took just before its leader failed hangs for many seconds. So deadlines are a few times
what calls have lately taken, and a call moves on to the next member. That is safe because every call here can
be repeated. A scan's answer may have any size, so its deadline is for a silence, and it takes as long as its
bytes keep coming.

etcd does not notice a flipped bit in a member's database, and each member decides a transaction on its own
copy. So a read is accepted only if two members agree on it. A swap's result is read back in the same way,
unless the swap succeeded from the value that our own last swap wrote, which every undamaged member had.

Two members can have the same damage, if one was sent the other's database. So an answer that fails our
checksums (`etcd_sums`) on two members is accepted only if every member gives it. Then there is no better
copy.

Once a member's file has reached its quota, etcd raises an alarm, and rejects writes until the alarm is
cleared. The client that meets the alarm compacts the history, defragments each member, and clears it.
"""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import structlog

from tasuki.errors import UnavailableError
from tasuki.store.backends import etcd_sums
from tasuki.store.backends.etcd_quota import EtcdQuota
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.store.backends.interface import KEPT_FREE_BYTES, KeyRange, StoreWrite, TlsFiles, Usage

_PREFIX = etcd_sums.PREFIX
_SHORTEST_DEADLINE_S = 0.4
_LONGEST_DEADLINE_S = 3.0
_USUAL_CALLS_IN_A_DEADLINE = 4
"""A call that must first connect takes over twice as long as others, and each time-out ends a connection."""
_SLOWEST_BYTES_PER_S = 1 << 20
_PAGE_KEYS = 256
_FEWEST_TO_OUTVOTE_ONE = 3
_PAGE_ALLOWANCE_S = 1.0
_UNFILLED_SHARE = 1 / 16
"""The quota is for the file, which also has history that awaits compaction, and gaps between values."""
_NO_SPACE = "database space exceeded"
_SHRINKING_TAKES_S = 600.0
_SHRINK_AGAIN_AFTER_S = 5.0

log = structlog.get_logger()


class _Found(NamedTuple):
    """The result of a read at `revision`, without the sums.

    If it hit its limit, more keys begin at `rest`.
    """

    pairs: dict[bytes, bytes]
    rest: bytes | None
    revision: int
    fails_a_sum: bool

    def by_name(self) -> dict[str, bytes]:
        return {key.removeprefix(_PREFIX).decode(): value for key, value in self.pairs.items()}


class EtcdStore:
    def __init__(self, addresses: Sequence[str], tls: TlsFiles | None) -> None:
        self._members = [EtcdConnection(address, tls) for address in addresses]
        self._addresses = addresses
        self._by_preference = self._members
        self._last_swapped: tuple[str, bytes] | None = None
        self._deadline_s = _SHORTEST_DEADLINE_S
        self._usual_s = 0.0
        self._revision_to_compact = 0
        self._scans_under_way = 0
        self._quota = EtcdQuota(self._call)
        self._recovery: asyncio.Task[None] | None = None

    async def get(self, key: str) -> bytes | None:
        request = messages.RangeRequest(key=_encode(key), range_end=etcd_sums.after(_encode(key)))
        return (await self._read([request])).by_name().get(key)

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        self._scans_under_way += 1
        try:
            return await self._scan(keys, keys_only=keys_only)
        finally:
            self._scans_under_way -= 1

    async def _scan(self, keys: KeyRange, *, keys_only: bool) -> dict[str, bytes]:
        request = messages.RangeRequest(key=_encode(keys.start), range_end=_encode(keys.end))
        request.keys_only, request.limit = keys_only, 0 if keys_only else _PAGE_KEYS
        found: dict[str, bytes] = {}
        revision = 0
        while True:
            page = await self._read([request], revision=revision, is_a_scan=True)
            found.update(page.by_name())
            if not page.rest:
                return found
            request.key, revision = page.rest, page.revision

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        scans = [
            messages.RangeRequest(key=_encode(keys.start), range_end=_encode(keys.end)) for keys in ranges
        ]
        return (await self._read(scans, is_a_scan=True)).by_name()

    async def swap(self, key: str, old: bytes | None, new: bytes, write: StoreWrite) -> bytes | None:
        request = messages.TxnRequest(compare=[_holds(key, old)])
        for keys in write.deletes:
            delete = request.success.add().request_delete_range
            delete.key, delete.range_end = _encode(keys.start), _encode(keys.end)
        for name, value in [(key, new), *write.puts.items()]:
            for pair in (_encode(name), value), etcd_sums.sum_pair(_encode(name), value):
                put = request.success.add().request_put
                put.key, put.value = pair
        reply = await self._call("KV/Txn", request, allowance_s=request.ByteSize() / _SLOWEST_BYTES_PER_S)
        found = new if reply.succeeded and (key, old) == self._last_swapped else await self.get(key)
        if found == new:
            self._last_swapped = key, new
        return found

    async def silent_members(self, timeout_s: float) -> list[str]:
        request = messages.RangeRequest(key=_PREFIX)
        calls = (member.call("KV/Range", request, timeout_s=timeout_s) for member in self._members)
        answers = zip(self._addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return [address for address, answer in answers if isinstance(answer, Exception)]

    async def usage(self) -> Usage:
        status = await self._call("Maintenance/Status", messages.StatusRequest())
        capacity_bytes = await self._quota.capacity_bytes(status, self._by_preference[0])
        overhead_bytes = max(0, int(_UNFILLED_SHARE * capacity_bytes) - KEPT_FREE_BYTES)
        return Usage(status.dbSizeInUse, capacity_bytes, overhead_bytes)

    async def settle(self) -> None:
        """A member's size counts only the batches that it has committed, and hashing commits the open one."""
        with suppress(UnavailableError):  # An etcd with roles lets only its root hash.
            await self._by_preference[0].call(
                "Maintenance/Hash", messages.HashRequest(), timeout_s=_LONGEST_DEADLINE_S
            )

    async def compact(self) -> None:
        """Forget the history from before the last call, unless a scan of ours may still be reading it."""
        if self._scans_under_way:
            return
        now = (await self._call("KV/Range", messages.RangeRequest(key=_PREFIX))).header.revision
        earlier, self._revision_to_compact = self._revision_to_compact, now
        if 0 < earlier < now:
            await self._call("KV/Compact", messages.CompactionRequest(revision=earlier))

    async def _recover_from_alarm(self) -> None:
        """Free unused space and clear the alarm. If too little is freed, a write raises the alarm again."""
        log.warning("etcd is full, and is being compacted and defragmented")
        sizes_bytes = []
        for member in self._members:
            with suppress(UnavailableError):
                asking = messages.StatusRequest()
                status = await member.call("Maintenance/Status", asking, timeout_s=_LONGEST_DEADLINE_S)
                sizes_bytes.append(status.dbSize)
        with suppress(UnavailableError):
            await self._quota.give_up_reserve(full_at_bytes=max(sizes_bytes, default=0))
        with suppress(UnavailableError):  # The history may already be compacted this far.
            now = (await self._call("KV/Range", messages.RangeRequest(key=_PREFIX))).header.revision
            compaction = messages.CompactionRequest(revision=now, physical=True)
            await self._call("KV/Compact", compaction, allowance_s=_LONGEST_DEADLINE_S)
        for member in self._members:
            with suppress(UnavailableError):
                shrinking = messages.DefragmentRequest()
                await member.call("Maintenance/Defragment", shrinking, timeout_s=_SHRINKING_TAKES_S)
        with suppress(UnavailableError):
            alarms = messages.AlarmRequest
            for raised in (await self._call("Maintenance/Alarm", alarms(action=alarms.GET))).alarms:
                if raised.alarm == messages.NOSPACE:
                    lifting = alarms(action=alarms.DEACTIVATE, memberID=raised.memberID, alarm=raised.alarm)
                    await self._call("Maintenance/Alarm", lifting)
        await asyncio.sleep(_SHRINK_AGAIN_AFTER_S)

    async def close(self) -> None:
        if self._recovery:
            self._recovery.cancel()
        for member in self._members:
            member.close()

    async def _call(self, method: str, request: Any, *, allowance_s: float = 0.0) -> Any:
        """Try each member once, starting with the last that answered."""
        order, deadline_s, failures = self._by_preference, self._deadline_s, []
        for _ in self._members:
            began_s = time.monotonic()
            try:
                reply = await order[0].call(method, request, timeout_s=deadline_s + allowance_s)
            except UnavailableError as error:
                failures.append(str(error))
                order = _put_last(order, order[0])
            else:
                self._note_answer(
                    order if failures else self._by_preference, time.monotonic() - began_s - allowance_s
                )
                return reply
        raise self._note_failure(deadline_s, failures)

    async def _read(self, ranges: Sequence[Any], *, revision: int = 0, is_a_scan: bool = False) -> _Found:
        """Try pairs of members until one agrees, starting with the last that did."""
        order, deadline_s, failures = self._by_preference, self._deadline_s, []
        needed = 2 if len(order) >= _FEWEST_TO_OUTVOTE_ONE else 1
        ask = partial(_ask_each, ranges, deadline_s + is_a_scan * _PAGE_ALLOWANCE_S, is_a_scan)
        for _ in self._members:
            asked = order[:needed]
            began_s = time.monotonic()
            answers = await ask(asked, revision)
            took_s = self._usual_s if is_a_scan else time.monotonic() - began_s
            found = [answer for answer in answers if isinstance(answer, _Found)]
            if len(found) < needed:
                silent = 1 if found and answers[0] is found[0] else 0
                failures.append(str(answers[silent]))
                order = _put_last(order, asked[silent])
                continue
            if not revision and not _agree(*found):
                # A write may have come between the two. The later revision is no older than the sound one's.
                answers = await ask(asked, max(each.revision for each in found))
                found = [answer for answer in answers if isinstance(answer, _Found)]
            if len(found) == needed and _agree(*found):
                if all(each.fails_a_sum for each in found):
                    _require_agreement(found[0], await ask(order[needed:], found[0].revision))
                self._note_answer(order if failures else self._by_preference, took_s)
                return found[0]
            failures.append("Two members of etcd did not give the same answer.")
            order = _put_last(order, order[0])
        raise self._note_failure(deadline_s, failures)

    def _note_answer(self, order: list[EtcdConnection], took_s: float) -> None:
        self._by_preference = order
        self._usual_s += (min(max(0.0, took_s), self._deadline_s) - self._usual_s) / 8
        needed_s = min(_LONGEST_DEADLINE_S, _USUAL_CALLS_IN_A_DEADLINE * self._usual_s)
        self._deadline_s = max(_SHORTEST_DEADLINE_S, needed_s, self._deadline_s * 0.9)

    def _note_failure(self, deadline_s: float, failures: list[str]) -> UnavailableError:
        if any(_NO_SPACE in failure for failure in failures) and (
            not self._recovery or self._recovery.done()
        ):
            self._recovery = asyncio.create_task(self._recover_from_alarm())
        # The members may be slow rather than dead, and must then be given the time that they need.
        self._deadline_s = min(_LONGEST_DEADLINE_S, deadline_s * 1.5)
        return UnavailableError(" ".join(failures))


def _put_last(order: list[EtcdConnection], member: EtcdConnection) -> list[EtcdConnection]:
    return [*(other for other in order if other is not member), member]


async def _ask_each(
    ranges: Sequence[Any], timeout_s: float, is_a_scan: bool, members: Sequence[EtcdConnection], revision: int
) -> list[_Found | UnavailableError]:
    """Read these ranges from each member, at `revision` or else at its latest."""
    request = messages.TxnRequest()
    for keys in ranges:
        scan = request.success.add().request_range
        scan.CopyFrom(keys)
        scan.revision = revision

    async def ask(member: EtcdConnection) -> _Found | UnavailableError:
        call = partial(member.call, timeout_s=timeout_s, is_bulk=is_a_scan)
        try:
            if len(ranges) == 1:  # A full etcd refuses even a transaction that only reads.
                reply = await call("KV/Range", request.success[0].request_range)
                parts = [reply]
            else:
                reply = await call("KV/Txn", request)
                parts = [answer.response_range for answer in reply.responses]
        except UnavailableError as error:
            return error
        pairs = [pair for part in parts for pair in etcd_sums.whole_pairs(part)]
        return _Found(
            {pair.key: pair.value for pair in pairs if not etcd_sums.is_sum(pair.key)},
            rest=etcd_sums.after(pairs[-1].key) if pairs and any(part.more for part in parts) else None,
            revision=revision or reply.header.revision,
            fails_a_sum=bool(etcd_sums.failing(pairs, keys_only=any(keys.keys_only for keys in ranges))),
        )

    return await asyncio.gather(*map(ask, members))


def _require_agreement(damaged: _Found, others: Sequence[_Found | UnavailableError]) -> None:
    """Raise unless all other members give this damaged answer too."""
    for answer in others:
        if not isinstance(answer, _Found) or not _agree(damaged, answer):
            raise UnavailableError("Two members of etcd hold damaged data, which another may hold intact.")


def _agree(first: _Found, second: _Found | None = None) -> bool:
    """Say whether two reads agree. Their revisions matter only if further pages must be read."""
    if second is None:
        return True
    if (first.pairs, first.rest) != (second.pairs, second.rest):
        return False
    return not first.rest or first.revision == second.revision


def _encode(key: str) -> bytes:
    """A range's bound that lies just beyond a key must lie beyond its sum too."""
    encoded = _PREFIX + key.encode()
    return etcd_sums.after(encoded) if etcd_sums.is_sum(encoded) else encoded


def _holds(key: str, value: bytes | None) -> Any:
    if value is None:
        return messages.Compare(key=_encode(key), target=messages.Compare.VERSION, version=0)
    return messages.Compare(key=_encode(key), target=messages.Compare.VALUE, value=value)
