"""Finds out how much an etcd can hold, so that the limits on the store's room always have a figure.

From 3.6 a member's status has its quota. Before that only its metrics do, which a port that serves only gRPC
does not give. Such an etcd is taken to have the quota in the key `tasuki/quota-bytes`, or else the default.

That guess may be too high. So a *reserve* is stored too, and is deleted when etcd says that it is full. The
size that etcd had then goes into the key. From then on the limits hold, and the reserve's room is what lets
the operator drain and delete.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import structlog
from google.protobuf.unknown_fields import UnknownFieldSet

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.store.backends.etcd_sums import PREFIX
from tasuki.store.backends.interface import MAX_WRITE_BYTES
from tasuki.system.timeouts import within

QUOTA_KEY = PREFIX + b"quota-bytes"
DEFAULT_QUOTA_BYTES = 2 << 30
UNLIMITED_BYTES = 8 << 30
"""For an etcd that has no quota. Its makers advise against more."""
_RESERVE_PIECES = 64
_RESERVE = PREFIX + b"reserve-"
_QUOTA_FIELD = 12
"""`dbSizeQuota`, which is later than aetcd's messages."""
_QUOTA_LASTS_S = 5.0
"""The operator may restart etcd with another quota. Reading it costs a page of metrics."""
_METRICS_WITHIN_S = 1.0
_PIECE_WITHIN_S = 3.0
_MEASURED_WITHIN_S = 3.0

log = structlog.get_logger()


class EtcdQuota:
    """`call` sends a request to any member that answers."""

    def __init__(self, call: Callable[..., Awaitable[Any]]) -> None:
        self._call = call
        self._told_bytes: int | None = None
        self._ask_at_s = 0.0
        self._assumed_bytes: int | None = None
        self._reserved_pieces = 0
        self._full_at_bytes = 0
        self._measured = asyncio.Event()

    async def capacity_bytes(self, status: Any, member: EtcdConnection) -> int:
        """Return the quota of the member that has given this status. What etcd last said of it holds."""
        later_fields: Any = UnknownFieldSet(status)
        if in_status := [each.data for each in later_fields if each.field_number == _QUOTA_FIELD]:
            self._told_bytes = int.from_bytes(in_status[0].to_bytes(8), signed=True)
        elif time.monotonic() >= self._ask_at_s:
            self._ask_at_s = time.monotonic() + _QUOTA_LASTS_S
            self._told_bytes = await member.quota_bytes(timeout_s=_METRICS_WITHIN_S) or self._told_bytes
        if self._told_bytes:
            return self._told_bytes if self._told_bytes > 0 else UNLIMITED_BYTES
        return await self._assume()

    async def give_up_reserve(self, *, full_at_bytes: int) -> None:
        """Call this while the alarm is raised. A full etcd takes deletions, and its size is stored later.

        It waits for the leader's next measurement, or tenants would take the reserve's room.
        """
        self._reserved_pieces = 0
        await self._call(
            "KV/DeleteRange", messages.DeleteRangeRequest(key=_RESERVE, range_end=_RESERVE + b"~")
        )
        if full_at_bytes and not self._told_bytes:
            self._full_at_bytes = min(full_at_bytes, self._assumed_bytes or full_at_bytes)
            self._measured.clear()
            with suppress(TimeoutError):
                await within(self._measured.wait(), _MEASURED_WITHIN_S)

    async def _assume(self) -> int:
        stored = (await self._call("KV/Range", messages.RangeRequest(key=QUOTA_KEY))).kvs
        noted_bytes = int(stored[0].value) if stored and stored[0].value.strip().isdigit() else 0
        with suppress(UnavailableError):
            if self._full_at_bytes:
                noted_bytes = self._full_at_bytes
                await self._put(QUOTA_KEY, b"%d" % noted_bytes)
                self._full_at_bytes = 0
            elif not noted_bytes and self._reserved_pieces < _RESERVE_PIECES:
                await self._put(b"%s%d" % (_RESERVE, self._reserved_pieces), bytes(MAX_WRITE_BYTES))
                self._reserved_pieces += 1
        assumed_bytes = noted_bytes or DEFAULT_QUOTA_BYTES
        if assumed_bytes != self._assumed_bytes:
            self._assumed_bytes = assumed_bytes
            log.warning(
                "etcd does not tell its quota", assumed_bytes=assumed_bytes, set_by=QUOTA_KEY.decode()
            )
        self._measured.set()
        return assumed_bytes

    async def _put(self, key: bytes, value: bytes) -> None:
        await self._call("KV/Put", messages.PutRequest(key=key, value=value), allowance_s=_PIECE_WITHIN_S)
