"""A proxy that is killed or paused costs time, and no commit, no term and no fence."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tasuki.errors import DeposedError, UnavailableError
from tasuki.store import Timing, campaign, open_store
from tasuki.store.backends.interface import KeyRange
from tasuki.store.election import bid
from tasuki.store.fence import HEAD_KEY
from tests.support.waiting import until

pytestmark = pytest.mark.parametrize("url", ["etcd"], indirect=True)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
async def test_every_commit_takes_effect_once_while_proxies_fail(store, url, fault):
    term, answered = await campaign(store, "a", "127.0.0.1:1"), {}

    async def commit_for_ever(writer):
        for number in itertools.count():
            blob = random.randbytes(random.choice([100, 700_000]))
            [name] = await term.put_blobs([blob])
            await term.commit(changes := {f"{writer}/{number}": name.encode()})
            answered.update(changes)
            assert await term.get_blob(name) == blob

    writers, proxies = [asyncio.create_task(commit_for_ever(each)) for each in range(3)], set()
    for _ in range(3):
        so_far = len(answered)
        await until(lambda so_far=so_far: len(answered) > so_far + 3)
        await asyncio.sleep(random.random() / 100)
        proxies.add(lost := store.pid)
        os.kill(lost, fault)
        await until(lambda lost=lost: store.pid != lost)
    so_far = len(answered)
    await until(lambda: len(answered) > so_far + 3)
    assert not any(each.done() for each in writers)
    for each in writers:
        each.cancel()
    await term.commit({})
    commits = term.last_commit
    await term.resign()

    assert len(proxies) == 3
    assert not any(Path(f"/proc/{each}").exists() for each in proxies)  # noqa: ASYNC240
    async with open_store(url) as direct:
        successor = await campaign(direct, "b", "127.0.0.1:2")
        assert answered.items() <= (stored := await successor.load()).items()
        assert successor.last_commit == commits == len(stored) + 1
        await successor.resign()


async def test_a_write_that_a_paused_proxy_sends_after_a_takeover_is_fenced(store, url, monkeypatch):
    monkeypatch.setattr("tasuki.store.proxy.client.STANDS_STILL_AFTER_LOOKS", 10_000)
    term = await campaign(store, "a", "127.0.0.1:1", timing=Timing(heartbeat_s=3600))
    os.kill(proxy := store.pid, signal.SIGSTOP)
    late = asyncio.create_task(term.commit({"key": b"late"}))
    async with open_store(url) as direct:
        successor = await bid(direct, await direct.get(HEAD_KEY), "b", "127.0.0.1:2")
        await successor.commit({"key": b"new"})
        await successor.resign()
        os.kill(proxy, signal.SIGCONT)
        with pytest.raises(DeposedError):
            await late
        reader = await campaign(direct, "c", "127.0.0.1:3")
        assert await reader.load() == {"key": b"new"}
        await asyncio.gather(reader.resign(), term.resign())
    assert store.pid == proxy


async def test_no_member_is_called_silent_because_a_proxy_is_lost(store):
    os.kill(lost := store.pid, signal.SIGSTOP)
    assert await store.silent_members(10) == []
    assert store.pid != lost


async def test_a_proxy_that_waits_for_a_silent_store_is_kept(url):
    async with await asyncio.start_server(lambda *peer: peers.append(peer), "127.0.0.1", 0) as mute:
        peers, address = [], f"127.0.0.1:{mute.sockets[0].getsockname()[1]}"
        async with open_store(f"etcd:{address}", proxy_name="test") as store:
            with pytest.raises(UnavailableError, match="did not answer"):
                await store.scan(KeyRange("a", "b"))
            assert await store.silent_members(2.0) == [address]
        for _, writer in peers:
            writer.close()


async def test_a_proxy_ends_with_its_parent(url):
    program = (
        "import asyncio, sys, tasuki.store\n"
        "async def main():\n"
        "    async with tasuki.store.open_store(sys.argv[1], proxy_name='test') as store:\n"
        "        await store.silent_members(1)\n"
        "        print(store.pid, flush=True)\n"
        "        await asyncio.Future()\n"
        "asyncio.run(main())"
    )
    parent = await asyncio.create_subprocess_exec(sys.executable, "-c", program, url, stdout=subprocess.PIPE)
    try:
        assert int(await parent.stdout.readline()) != parent.pid
    finally:
        with contextlib.suppress(ProcessLookupError):
            parent.kill()
    assert await asyncio.wait_for(parent.stdout.read(), 30) == b""  # The proxy shares this pipe.
    await parent.wait()
