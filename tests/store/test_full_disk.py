"""The kernel's limit on a process's file size stands in for a full disk, since it needs no root."""

import asyncio
import multiprocessing
import random
import resource
from concurrent.futures import ProcessPoolExecutor

from tasuki.cluster import Role
from tasuki.errors import DeposedError
from tasuki.store import Timing, campaign, open_store
from tests.cluster.store_members import members_file, read_from, running_members

ROOM_BYTES = 2 << 20
IMPATIENT = Timing(give_up_s=2)


def value(number):
    return random.Random(number).randbytes(100_000)


async def commit_until_refused(url):
    async with open_store(url) as store:
        term = await campaign(store, "a", "", timing=IMPATIENT)
        for number in range(1000):
            try:
                await term.commit({str(number): value(number)})
            except DeposedError:
                await term.resign()
                return number
    raise AssertionError("The disk never filled.")


def commit_with_little_room(url):
    resource.setrlimit(resource.RLIMIT_FSIZE, (ROOM_BYTES, ROOM_BYTES))
    return asyncio.run(commit_until_refused(url))


async def check_kept(url, acknowledged):
    async with open_store(url) as store:
        term = await campaign(store, "a", "")
        found = await term.load()
        await term.resign()
    assert acknowledged > 0
    assert all(found[str(number)] == value(number) for number in range(acknowledged))


async def test_sqlite_acknowledges_only_what_it_has_room_for(tmp_path):
    url = f"sqlite:{tmp_path / 'store.db'}"
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as writer:
        acknowledged = writer.submit(commit_with_little_room, url).result()
    await check_kept(url, acknowledged)


async def test_etcd_acknowledges_only_what_it_has_room_for(tmp_path):
    with members_file(tmp_path) as file, running_members(file) as cluster:
        members = cluster.processes(Role.STORE)
        for member in members.values():
            await read_from(cluster, member.name, "key")  # until it has made its files
            resource.prlimit(member.pid, resource.RLIMIT_FSIZE, (ROOM_BYTES, ROOM_BYTES))
        acknowledged = await commit_until_refused(cluster.store_url())
        for name in members:
            cluster.stop(name)
        for name in members:
            cluster.start(name)
        await check_kept(cluster.store_url(), acknowledged)
