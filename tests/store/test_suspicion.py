"""A follower does not take its own stall for the leader's silence."""

import asyncio
import contextlib

from tasuki.store.suspicion import Suspicion


async def test_a_leader_is_probed_only_after_a_silence_that_the_follower_was_awake_for(monkeypatch):
    loop, probed = asyncio.get_running_loop(), asyncio.Queue()

    async def is_gone(address: str) -> bool:
        probed.put_nowait(address)
        return False

    async def pass_time(seconds: float) -> None:
        nonlocal now_s
        now_s += seconds
        for _ in range(3):
            await asyncio.sleep(0)

    now_s = loop.time()
    with monkeypatch.context() as patch, contextlib.closing(Suspicion(is_gone, after_s=0.2)) as suspicion:
        patch.setattr(loop, "time", lambda: now_s)
        suspicion.note_write("leader")
        await pass_time(0.5)
        assert probed.empty()
        await pass_time(0.21)
        assert probed.get_nowait() == "leader"
