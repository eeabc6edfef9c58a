"""The kernel's limit on a process's file size stands in for a full disk, since it needs no root."""

import asyncio
import itertools
import json
import multiprocessing
import random
import resource
import subprocess
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, ExitStack, contextmanager

import pytest

from tasuki.cluster import Role, StateFolder
from tasuki.cluster.etcd import EtcdMember
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.errors import DeposedError, UnavailableError
from tasuki.store import Timing, campaign, open_store
from tasuki.store.backends.interface import StoreWrite
from tests.cluster.store_members import MEMBERS, members_file, once_available, read_from, running_members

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


@pytest.fixture
def etcd_with_quota(tmp_path):
    """Gives a context in which the same three members run with a quota. It yields the store's URL."""
    with members_file(tmp_path) as file:
        blueprint, state = Blueprint.read(file), StateFolder(tmp_path / "state")
        state.path.mkdir()
        blueprint.install(state, "here")

        @contextmanager
        def running(quota_bytes):
            with ExitStack() as stack:
                for name in MEMBERS:
                    member, settings_file = EtcdMember(name, blueprint, state), state.path / f"{name}.json"
                    settings = member.settings(founding=True) | {"quota-backend-bytes": quota_bytes}
                    settings_file.write_text(json.dumps(settings))
                    process = stack.enter_context(subprocess.Popen(member.command, stderr=subprocess.DEVNULL))
                    stack.callback(process.kill)
                yield blueprint.store_url(state)

        yield running


def test_an_etcd_that_has_reached_its_quota_takes_writes_again_once_it_has_room(etcd_with_quota):
    with etcd_with_quota(ROOM_BYTES) as url:
        asyncio.run(overfill_and_lead(url))


async def test_a_raised_quota_is_noticed(etcd_with_quota):
    async with AsyncExitStack() as stack:
        with etcd_with_quota(ROOM_BYTES) as url:
            store = await stack.enter_async_context(open_store(url))
            assert (await once_available(store.usage)).capacity_bytes == ROOM_BYTES
        with etcd_with_quota(2 * ROOM_BYTES):
            for _ in range(150):
                if (capacity_bytes := (await once_available(store.usage)).capacity_bytes) != ROOM_BYTES:
                    break
                await asyncio.sleep(0.2)
    assert capacity_bytes == 2 * ROOM_BYTES


async def overfill_and_lead(url):
    """Overwrite one key, with no compaction, until the alarm is raised."""
    async with open_store(url) as store:
        assert (await once_available(store.usage)).capacity_bytes == ROOM_BYTES
        for number in itertools.count():
            try:
                await store.swap(f"key{number}", None, b"", StoreWrite({"large": value(number)}))
            except UnavailableError as error:
                if "space exceeded" in str(error):
                    break
    async with open_store(url) as store:
        term = await campaign(store, "a", "", timing=Timing(give_up_s=60))
        await term.commit({"key": b"saved"})
        await term.resign()
