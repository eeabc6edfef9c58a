"""A busy process does not take its own delay for the store's silence."""

import asyncio
import contextlib
import time

import pytest

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages


async def test_a_member_of_etcd_times_out_only_by_the_time_in_which_its_client_listened():
    accepted = asyncio.Queue()
    async with await asyncio.start_server(lambda _, peer: accepted.put_nowait(peer), "127.0.0.1", 0) as mute:
        member = EtcdConnection(f"127.0.0.1:{mute.sockets[0].getsockname()[1]}", None)
        calling = asyncio.create_task(member.call("KV/Range", messages.RangeRequest(key=b"a"), timeout_s=1))
        with contextlib.closing(await accepted.get()):
            time.sleep(1.1)  # noqa: ASYNC251
            for _ in range(8):
                await asyncio.sleep(0)
            assert not calling.done()
            with pytest.raises(UnavailableError):
                await calling
