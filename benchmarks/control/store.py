"""Times the store: commits, loading, growth, fail-over of the leader, and faults of etcd's members.

python -m benchmarks.control.store [sqlite] [etcd] [members]
"""

import asyncio
import itertools
import multiprocessing
import os
import random
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from tasuki.cluster import RunningCluster
from tasuki.store import LeaderTerm, campaign, current_leader, open_store
from tasuki.store.backends.etcd_rpc import messages
from tests.cluster.store_members import MEMBERS, connect, members_file, once_available, running_members

KEYS, VALUE_BYTES = 3000, 10_000
GROWTH_S = 90
REPEATS = 5

rng = random.Random(1)


def value(size: int) -> bytes:
    """Compresses fourfold."""
    return rng.randbytes(size // 4) * 4


def show(what: str, times_s: list[float]) -> None:
    median_ms, worst_ms = statistics.median(times_s) * 1000, max(times_s) * 1000
    print(f"  {what:58} median {median_ms:8.1f} ms   worst {worst_ms:8.1f} ms   n={len(times_s)}", flush=True)


def database_mb(folder: Path) -> int:
    files = [*folder.glob("store.db*"), *folder.glob("state/disks/store-0/member/snap/db")]
    return sum(file.stat().st_size for file in files) // 1_000_000


async def timed(work: Awaitable[Any]) -> float:
    start = time.monotonic()
    await work
    return time.monotonic() - start


async def fill(term: LeaderTerm) -> float:
    return await timed(term.commit({f"key{n}": value(VALUE_BYTES) for n in range(KEYS)}))


async def measure_calls(url: str, folder: Path) -> None:
    async with open_store(url) as store:
        term = await campaign(store, "bench", "")
        show("commit 1 kB", [await timed(term.commit({"small": value(1000)})) for _ in range(500)])
        show("confirm", [await timed(term.confirm()) for _ in range(500)])
        show("1,000 confirms at once", [await timed(asyncio.gather(*(term.confirm() for _ in range(1000))))])
        show(f"commit {KEYS:,} keys, 30 MB", [await fill(term) for _ in range(REPEATS)])
        await term.resign()
        show(
            "campaign and load 30 MB",
            [await timed(task := asyncio.create_task(campaign(store, "bench", "")))],
        )
        term, waits, sizes = task.result(), [], []
        for count in range(1, 50 * GROWTH_S + 1):
            changes = {f"key{rng.randrange(KEYS)}": value(VALUE_BYTES) for _ in range(10)}
            waits.append(await timed(term.commit(changes)))
            await asyncio.sleep(max(0, 0.02 - waits[-1]))
            if count % 750 == 0:
                sizes.append(database_mb(folder))
        show("commit 100 kB, 50 a second, checkpoints included", waits)
        print(f"  database every 750 commits, MB: {sizes}")
        await term.resign()


def lead(url: str, name: str) -> None:
    async def for_ever() -> None:
        async with open_store(url) as store:
            while True:
                await (await campaign(store, name, name)).lost()

    asyncio.run(for_ever())


async def measure_fail_over(url: str) -> None:
    async with open_store(url) as store:
        for number in (signal.SIGKILL, signal.SIGSTOP):
            waits = []
            for _ in range(REPEATS):
                leader = multiprocessing.get_context("spawn").Process(target=lead, args=(url, "first"))
                leader.start()
                while await current_leader(store) != "first":  # noqa: ASYNC110
                    await asyncio.sleep(0.05)
                rival = asyncio.create_task(campaign(store, "second", "second"))
                await asyncio.sleep(1 + rng.random())
                os.kill(leader.pid or 0, number)
                waits.append(await timed(rival))
                leader.kill()
                await rival.result().resign()
            show(f"{number.name} of the leader, until the next has loaded", waits)


async def call(cluster: RunningCluster, member: str, method: str, request: Any) -> Any:
    with connect(cluster, member) as to:
        return await once_available(lambda: to.call(method, request, timeout_s=0.3))


async def caught_up(cluster: RunningCluster, *members: str) -> None:
    for member in members:
        await call(cluster, member, "KV/Range", messages.RangeRequest(key=b"any"))


async def etcd_leader(cluster: RunningCluster) -> str:
    for member in itertools.cycle(MEMBERS):
        status = await call(cluster, member, "Maintenance/Status", messages.StatusRequest())
        if status.leader == status.header.member_id:
            return member
    raise AssertionError


async def return_as_learner(cluster: RunningCluster, member: str) -> None:
    """The baseline: what etcd's manual prescribes for a member whose disk is in doubt."""
    other = next(name for name in MEMBERS if name != member)
    listed = (await call(cluster, other, "Cluster/MemberList", messages.MemberListRequest())).members
    old = next(entry for entry in listed if entry.name == member)
    await call(cluster, other, "Cluster/MemberRemove", messages.MemberRemoveRequest(ID=old.ID))
    request = messages.MemberAddRequest(peerURLs=old.peerURLs, isLearner=True)
    new = (await call(cluster, other, "Cluster/MemberAdd", request)).member
    cluster.start(member, wipe=True)
    await call(cluster, other, "Cluster/MemberPromote", messages.MemberPromoteRequest(ID=new.ID))


async def return_held_back(cluster: RunningCluster, member: str) -> None:
    cluster.start(member, wipe=True)


async def return_untouched(cluster: RunningCluster, member: str) -> None:
    cluster.start(member)


async def measure_stalls(cluster: RunningCluster, term: LeaderTerm) -> None:
    for number in (signal.SIGKILL, signal.SIGSTOP):
        waits = []
        for _ in range(REPEATS):
            victim = await etcd_leader(cluster)
            cluster.signal(number, victim)
            waits.append(await timed(term.commit({"small": value(1000)})))
            cluster.stop(victim)
            cluster.start(victim)
            await caught_up(cluster, victim)
        show(f"commit, right after {number.name} of etcd's leader", waits)


async def measure_returns(
    cluster: RunningCluster, way: Callable[[RunningCluster, str], Awaitable[None]]
) -> None:
    waits = []
    for member in itertools.islice(itertools.cycle(MEMBERS), REPEATS):
        cluster.stop(member)
        await asyncio.sleep(6)  # etcd refuses a new member until the others have been connected for 5 s
        waits.append(await timed(way(cluster, member)) + await timed(caught_up(cluster, member)))
    show(f"{way.__name__}, until it votes and is current", waits)


async def measure_members(cluster: RunningCluster) -> None:
    async with open_store(cluster.store_url()) as store:
        term = await campaign(store, "bench", "")
        await fill(term)
        await caught_up(cluster, *MEMBERS)
        await measure_stalls(cluster, term)
        for way in (return_untouched, return_held_back):
            await measure_returns(cluster, way)
        waits = []
        for _ in range(REPEATS):
            cluster.signal(signal.SIGKILL, *MEMBERS)
            await asyncio.sleep(1)
            for member in MEMBERS:
                cluster.start(member)
            waits.append(await timed(term.commit({"small": value(1000)})))
            await caught_up(cluster, *MEMBERS)
        show("commit, after all three are killed and started", waits)
        await measure_returns(cluster, return_as_learner)
        await term.resign()


def main() -> None:
    for part in sys.argv[1:] or ["sqlite", "etcd", "members"]:
        print(part)
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            if part == "sqlite":
                asyncio.run(measure_calls(f"sqlite:{folder / 'store.db'}", folder))
                asyncio.run(measure_fail_over(f"sqlite:{folder / 'store.db'}"))
                continue
            with members_file(folder) as file, running_members(file) as cluster:
                if part == "etcd":
                    asyncio.run(measure_calls(cluster.store_url(), folder))
                    asyncio.run(measure_fail_over(cluster.store_url()))
                else:
                    asyncio.run(measure_members(cluster))


if __name__ == "__main__":
    main()
