"""Holds a running member's keys against those of the other two, to find damage that etcd does not notice.

etcd's database has no checksums, and each member applies the log to its own copy. So after one changed bit
a member can answer wrongly, and decide a transaction otherwise than the rest, for ever and without a crash.

Sound members go through the same revisions, and a linearizable read sees the latest. So two members surely
differ if one's revision is not between two readings of the other's, or if they hold different keys at one
revision. With one bad disk, a member that differs from two that agree has it.

etcd's own checks will not do. They end whichever member starts last, or stop all writes, and hash the whole
database while they hold up commits.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages

_FIRST_KEY = _NO_END = b"\0"
_PAGE_KEYS = 8
_CALL_TIMEOUT_S = 3.0
_BYTES_PER_S = 2 << 20
_PAGE_PAUSE_S = 0.05
_RETRY_PAUSE_S = 0.5
_ROUND_PAUSE_S = 60.0


async def until_outvoted(own: EtcdConnection, others: Sequence[EtcdConnection]) -> None:
    """Go through all keys again and again. Returns once `own` differs from both others, and those agree."""
    first, second = others
    start = _FIRST_KEY
    while True:
        try:
            page = await _page(own, start)
            if (
                await _differ(own, first, start)
                and await _differ(own, second, start)
                and not await _differ(first, second, start)
            ):
                return
        except UnavailableError:
            await asyncio.sleep(_RETRY_PAUSE_S)
            continue
        # A damaged key may lie before the page's start, and must not make the round go in circles.
        if page.more and page.kvs[-1].key >= start:
            start = page.kvs[-1].key + b"\0"
            await asyncio.sleep(_PAGE_PAUSE_S + page.ByteSize() / _BYTES_PER_S)
        else:
            start = _FIRST_KEY
            await asyncio.sleep(_ROUND_PAUSE_S)


async def _differ(one: EtcdConnection, other: EtcdConnection, start: bytes) -> bool:
    theirs = await _page(other, start)
    earlier = theirs.header.revision
    if not earlier <= await _revision(one) <= await _revision(other):
        return True
    return bool((await _page(one, start, revision=earlier)).kvs != theirs.kvs)


async def _page(member: EtcdConnection, start: bytes, *, revision: int = 0) -> Any:
    request = messages.RangeRequest(key=start, range_end=_NO_END, limit=_PAGE_KEYS, revision=revision)
    return await member.call("KV/Range", request, timeout_s=_CALL_TIMEOUT_S)


async def _revision(member: EtcdConnection) -> int:
    reply = await member.call("KV/Range", messages.RangeRequest(key=b"any"), timeout_s=_CALL_TIMEOUT_S)
    return int(reply.header.revision)
