"""Compares a running member's keys with the other two members', to find damage that etcd does not notice.

etcd's database has no checksums, and each member applies the log to its own copy. So after one changed bit
a member can answer wrongly, and decide a transaction otherwise than the rest, for ever and without a crash.

Sound members go through the same revisions, and a linearizable read sees the latest. So two members surely
differ if one's revision is not between two readings of the other's, or if they hold different keys at one
revision.

Two members that agree may both be wrong: etcd sends a member that lags far behind the leader's whole
database, with any damage in it. So members that differ are judged by our own checksums (`etcd_sums`), and by
majority only where the checksums do not tell them apart. A member is never replaced from a member that fails
a checksum which the first one passes.

etcd's own checks will not do. They end whichever member starts last, or stop all writes, and hash the whole
database while they hold up commits.
"""

import asyncio
from collections.abc import Sequence, Set
from contextlib import suppress
from typing import Any

from tasuki.errors import UnavailableError
from tasuki.store.backends import etcd_sums
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages

_FIRST_KEY = _NO_END = b"\0"
_PAGE_KEYS = 16
_CALL_TIMEOUT_S = 3.0
_BYTES_PER_S = 2 << 20
_PAGE_PAUSE_S = 0.05
_RETRY_PAUSE_S = 0.5
_ROUND_PAUSE_S = 60.0
_TURN_S = 3.0


async def until_found_damaged(own: EtcdConnection, others: Sequence[EtcdConnection], *, rank: int) -> None:
    """Go through all keys again and again. Returns once `own` should give way to a sounder member.

    If two members should give way, the quorum needs them to go one at a time. So the higher its `rank`, the
    longer a member waits.
    """
    start, is_judged = _FIRST_KEY, False
    while True:
        try:
            page = await _page(own, start)
            differs = [await _differ(own, other, start) for other in others]
            if not any(differs):
                await _add_missing_sums(own, page)
            else:
                is_outvoted = all(differs) and not await _differ(others[0], others[1], start)
                if (is_outvoted or not is_judged) and await _should_go(own, others, is_outvoted, rank):
                    return
                is_judged = True
        except UnavailableError:
            await asyncio.sleep(_RETRY_PAUSE_S)
            continue
        if following := _next_start(page, start):
            start = following
            await asyncio.sleep(_PAGE_PAUSE_S + page.ByteSize() / _BYTES_PER_S)
        else:
            start, is_judged = _FIRST_KEY, False
            await asyncio.sleep(_ROUND_PAUSE_S)


def should_give_way(own: Set[bytes], others: Sequence[Set[bytes]], *, is_outvoted: bool) -> bool:
    """Given the keys that fail their sums on each member, and whether the others agree against this one."""
    if any(theirs < own for theirs in others):
        return True
    return is_outvoted and all(theirs <= own for theirs in others)


async def failing_keys(member: EtcdConnection) -> set[bytes]:
    """Read all that a member holds, and return the keys that fail their sums."""
    found: set[bytes] = set()
    start: bytes | None = _FIRST_KEY
    while start:
        page = await _page(member, start)
        found |= etcd_sums.failing(etcd_sums.whole_pairs(page))
        start = _next_start(page, start)
    return found


async def _should_go(
    own: EtcdConnection, others: Sequence[EtcdConnection], is_outvoted: bool, rank: int
) -> bool:
    own_failures, *their_failures = [await failing_keys(member) for member in (own, *others)]
    if not should_give_way(own_failures, their_failures, is_outvoted=is_outvoted):
        return False
    if any(their_failures):
        await asyncio.sleep(rank * _TURN_S)
    for other in others:  # Both still answer, and so make a quorum without this one.
        await _revision(other)
    return True


async def _add_missing_sums(own: EtcdConnection, page: Any) -> None:
    """Give sums to what an earlier version wrote, now that all three are seen to hold the same."""
    request = messages.TxnRequest()
    for pair in etcd_sums.without_sums(etcd_sums.whole_pairs(page)):
        request.compare.add(key=pair.key, target=messages.Compare.MOD, mod_revision=pair.mod_revision)
        put = request.success.add().request_put
        put.key, put.value = etcd_sums.sum_pair(pair.key, pair.value)
    if request.success:
        with suppress(UnavailableError):  # A full etcd takes no write, and must still be audited.
            await own.call("KV/Txn", request, timeout_s=_CALL_TIMEOUT_S)


def _next_start(page: Any, start: bytes) -> bytes | None:
    """Return the next page's first key, or None at the end.

    A damaged key before the page's start must not cause a loop.
    """
    onward = [pair.key for pair in etcd_sums.whole_pairs(page) if pair.key >= start]
    return etcd_sums.after(onward[-1]) if page.more and onward else None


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
