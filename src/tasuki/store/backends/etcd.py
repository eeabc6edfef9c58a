"""The store on etcd, under the key prefix `tasuki/`.

A call that etcd took just before its leader failed hangs for many seconds. So deadlines are short, and
a call moves on to the next member. That is safe because every call here can be repeated.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.store.backends.interface import KeyRange, TlsFiles, Write

_PREFIX = b"tasuki/"
_SHORTEST_DEADLINE_S = 0.4
_LONGEST_DEADLINE_S = 3.0
_SLOWEST_BYTES_PER_S = 1 << 20
_PAGE_KEYS = 128
_PAGE_ALLOWANCE_S = 1.0


class EtcdStore:
    def __init__(self, addresses: Sequence[str], tls: TlsFiles | None) -> None:
        self._members = [EtcdConnection(address, tls) for address in addresses]
        self._addresses = addresses
        self._preferred = 0
        self._deadline_s = _SHORTEST_DEADLINE_S
        self._revision_to_compact = 0
        self._scans_under_way = 0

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

    async def compact(self) -> None:
        """Forget the history from before the last call, unless a scan of ours may still be reading it."""
        if self._scans_under_way:
            return
        now = (await self._call("KV/Range", messages.RangeRequest(key=_PREFIX))).header.revision
        earlier, self._revision_to_compact = self._revision_to_compact, now
        if 0 < earlier < now:
            await self._call("KV/Compact", messages.CompactionRequest(revision=earlier))

    async def close(self) -> None:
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
