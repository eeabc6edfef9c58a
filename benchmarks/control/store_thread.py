"""What the store's client costs the leader's thread, with and without a proxy.

python -m benchmarks.control.store_thread

Each call is timed on an idle event loop, and on one that is busy in slices of 25 ms, as a leader's is.
"""

import asyncio
import random
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from tasuki.store import LeaderTerm, campaign, open_store
from tests.cluster.store_members import members_file, running_members

SLICE_S = 0.025
SEGMENTS, CHANGED_SEGMENTS = 12, 2


def calls_on(term: LeaderTerm) -> dict[str, Callable[[], Awaitable[object]]]:
    blobs = [random.randbytes(5000) * 10 for _ in range(2 * SEGMENTS)]

    def put_an_edit() -> Awaitable[object]:
        blobs[:CHANGED_SEGMENTS] = [random.randbytes(5000) * 10 for _ in range(CHANGED_SEGMENTS)]
        return term.put_blobs([*blobs, random.randbytes(50_000) * 20])

    return {
        "confirm": term.confirm,
        "commit": lambda: term.commit({"key": random.randbytes(10_000)}),
        "an edit's blobs": put_an_edit,
    }


async def time_ms(call: Callable[[], Awaitable[object]], count: int) -> tuple[float, float]:
    began_s, worked_s = time.monotonic(), time.thread_time()
    for _ in range(count):
        await call()
    return 1000 * (time.thread_time() - worked_s) / count, 1000 * (time.monotonic() - began_s) / count


async def keep_busy() -> None:
    while True:
        time.sleep(SLICE_S)  # noqa: ASYNC251
        await asyncio.sleep(0)


async def measure(url: str, proxy_name: str | None) -> None:
    async with open_store(url, proxy_name=proxy_name) as store:
        term = await campaign(store, "leader", "127.0.0.1:1")
        for name, call in calls_on(term).items():
            thread_ms, idle_ms = await time_ms(call, 200)
            busy = asyncio.create_task(keep_busy())
            _, busy_ms = await time_ms(call, 10)
            busy.cancel()
            how = "proxied" if proxy_name else "direct"
            print(f"{how}, {name}: thread {thread_ms:.2f} ms; idle {idle_ms:.1f} ms; busy {busy_ms:.0f} ms")
        await term.resign()


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        members_file(Path(scratch)) as file,
        running_members(file) as cluster,
    ):
        for proxy_name in (None, "proxy") * 2:
            uvloop.run(measure(cluster.store_url(), proxy_name))


if __name__ == "__main__":
    main()
