import asyncio
import time

import pytest

from tasuki.wire.watchdog import Watchdog


@pytest.fixture
async def watchdog():
    dog = Watchdog()
    running = asyncio.create_task(dog.run())
    yield dog
    running.cancel()


async def test_a_silent_peer_is_probed_and_then_given_up(watchdog):
    probes = []
    with pytest.raises(TimeoutError):
        async with watchdog.watching() as watch:
            while True:
                probes.append(await watch.probe_due())
    assert probes == [False, True]


async def test_the_watchers_own_pause_is_not_held_against_a_peer(watchdog):
    async with watchdog.watching() as watch:
        await watch.probe_due()
        time.sleep(2)  # noqa: ASYNC251
        await asyncio.sleep(0.01)
        watch.heard()
        await watch.probe_due()
