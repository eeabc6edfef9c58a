"""The store on etcd, under the key prefix `tasuki/`.

A call that etcd took just before its leader failed hangs for many seconds. So deadlines are short, and
a call moves on to the next member. That is safe because every call here can be repeated.

Once a member's file has reached its quota, etcd raises an alarm, and takes no write until that is lifted.
Whoever meets it compacts the history, has each member shrink its file, and lifts it.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import structlog

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.store.backends.interface import KeyRange, TlsFiles, Usage, Write

_PREFIX = b"tasuki/"
_SHORTEST_DEADLINE_S = 0.4
_LONGEST_DEADLINE_S = 3.0
_SLOWEST_BYTES_PER_S = 1 << 20
_PAGE_KEYS = 128
_PAGE_ALLOWANCE_S = 1.0
_DEFAULT_QUOTA_BYTES = 2 << 30
_NO_SPACE = "database space exceeded"
_SHRINKING_TAKES_S = 600.0
_SHRINK_AGAIN_AFTER_S = 5.0

log = structlog.get_logger()


class EtcdStore:
    def __init__(self, addresses: Sequence[str], tls: TlsFiles | None) -> None:
        self._members = [EtcdConnection(address, tls) for address in addresses]
        self._addresses = addresses
        self._preferred = 0
        self._deadline_s = _SHORTEST_DEADLINE_S
        self._revision_to_compact = 0
        self._scans_under_way = 0
        self._quota_bytes: int | None = None
        self._recovery: asyncio.Task[None] | None = None

    async def get(self, key: str) -> bytes | None:
        return _only_value(await self._call("KV/Range", messages.RangeRequest(key=_encode(key))))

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
        while True:
            page = await self._call("KV/Range", request, allowance_s=_PAGE_ALLOWANCE_S)
            found.update(_pairs_in(page))
            if not page.more:
                return found
            request.key = page.kvs[-1].key + b"\0"
            request.revision = request.revision or page.header.revision

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        request = messages.TxnRequest()
        for keys in ranges:
            scan = request.success.add().request_range
            scan.key, scan.range_end = _encode(keys.start), _encode(keys.end)
        found: dict[str, bytes] = {}
        for answer in (await self._call("KV/Txn", request, allowance_s=_PAGE_ALLOWANCE_S)).responses:
            found.update(_pairs_in(answer.response_range))
        return found

    async def swap(self, key: str, old: bytes | None, new: bytes, write: Write) -> bytes | None:
        request = messages.TxnRequest(compare=[_holds(key, old)])
        request.failure.add().request_range.key = _encode(key)
        for keys in write.deletes:
            delete = request.success.add().request_delete_range
            delete.key, delete.range_end = _encode(keys.start), _encode(keys.end)
        for name, value in [(key, new), *write.puts.items()]:
            put = request.success.add().request_put
            put.key, put.value = _encode(name), value
        reply = await self._call("KV/Txn", request, allowance_s=request.ByteSize() / _SLOWEST_BYTES_PER_S)
        return new if reply.succeeded else _only_value(reply.responses[0].response_range)

    async def silent_members(self, timeout_s: float) -> list[str]:
        request = messages.RangeRequest(key=_PREFIX)
        calls = (member.call("KV/Range", request, timeout_s=timeout_s) for member in self._members)
        answers = zip(self._addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return [address for address, answer in answers if isinstance(answer, Exception)]

    async def usage(self) -> Usage:
        status = await self._call("Maintenance/Status", messages.StatusRequest())
        if self._quota_bytes is None:
            quota_bytes = await self._members[self._preferred].quota_bytes(timeout_s=_LONGEST_DEADLINE_S)
            self._quota_bytes = quota_bytes or _DEFAULT_QUOTA_BYTES
        return Usage(status.dbSizeInUse, self._quota_bytes)

    async def compact(self) -> None:
        """Forget the history from before the last call, unless a scan of ours may still be reading it."""
        if self._scans_under_way:
            return
        now = (await self._call("KV/Range", messages.RangeRequest(key=_PREFIX))).header.revision
        earlier, self._revision_to_compact = self._revision_to_compact, now
        if 0 < earlier < now:
            await self._call("KV/Compact", messages.CompactionRequest(revision=earlier))

    async def _recover_from_alarm(self) -> None:
        """Give back the room that is no longer used. If that is too little, a write raises it again."""
        log.warning("etcd is full, and is being compacted and defragmented")
        with suppress(UnavailableError):  # It may be compacted so far already.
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
        first, deadline_s, failures = self._preferred, self._deadline_s, []
        for offset in range(len(self._members)):
            index = (first + offset) % len(self._members)
            try:
                reply = await self._members[index].call(method, request, timeout_s=deadline_s + allowance_s)
            except UnavailableError as error:
                failures.append(str(error))
            else:
                self._preferred = index
                self._deadline_s = max(_SHORTEST_DEADLINE_S, self._deadline_s * 0.9)
                return reply
        if any(_NO_SPACE in failure for failure in failures) and (
            not self._recovery or self._recovery.done()
        ):
            self._recovery = asyncio.create_task(self._recover_from_alarm())
        # The members may be slow rather than dead, and must then be given the time that they need.
        self._deadline_s = min(_LONGEST_DEADLINE_S, deadline_s * 1.5)
        raise UnavailableError(" ".join(failures))


def _encode(key: str) -> bytes:
    return _PREFIX + key.encode()


def _holds(key: str, value: bytes | None) -> Any:
    if value is None:
        return messages.Compare(key=_encode(key), target=messages.Compare.VERSION, version=0)
    return messages.Compare(key=_encode(key), target=messages.Compare.VALUE, value=value)


def _pairs_in(reply: Any) -> dict[str, bytes]:
    return {pair.key.removeprefix(_PREFIX).decode(): pair.value for pair in reply.kvs}


def _only_value(reply: Any) -> bytes | None:
    return bytes(reply.kvs[0].value) if reply.kvs else None
