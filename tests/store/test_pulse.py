"""A leader that only lacks a core keeps its term. One that hangs does not."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tasuki.store import Timing, campaign, open_store
from tasuki.store.election import DEFAULT_TIMING, PULSE_KEY, bid
from tasuki.store.fence import HEAD_KEY
from tasuki.store.pulse import Starvation, start_pulse


def last_pulse_s(share_of_a_core: float) -> float:
    """Return for how long an event loop is vouched for, if it never writes another heartbeat."""
    starvation, looks_s = Starvation(DEFAULT_TIMING, 0), [quarter / 4 for quarter in range(400)]
    assert not starvation.explains(quiet_s=0.1, worked_s=100)
    vouched = [s for s in looks_s if starvation.explains(quiet_s=s, worked_s=100 + s * share_of_a_core)]
    return max(vouched, default=0)


@pytest.mark.parametrize("share_of_a_core", [0, 1])
def test_an_event_loop_that_is_blocked_or_spins_gets_no_pulse(share_of_a_core):
    assert not last_pulse_s(share_of_a_core)


def test_a_starved_event_loop_gets_pulses_until_it_has_had_its_processor_time():
    assert last_pulse_s(0.02) == pytest.approx(DEFAULT_TIMING.work_per_heartbeat_s / 0.02, abs=0.5)
    assert last_pulse_s(0.0001) < DEFAULT_TIMING.longest_starvation_s


async def test_pulses_are_written_while_the_event_loop_does_not_turn(store, url):
    term = await bid(store, await store.get(HEAD_KEY), "a", "a:1")
    start_pulse(term, url, Timing(heartbeat_s=0.02, pulse_after_s=0.05, work_per_heartbeat_s=60))

    async def await_pulses() -> None:
        async with open_store(url) as own, asyncio.timeout(50):
            seen = set()
            while len(seen) < 3:
                seen.add(await own.get(PULSE_KEY))

    with ThreadPoolExecutor() as threads:
        watching = threads.submit(asyncio.run, await_pulses())
        while not watching.done():
            time.sleep(0.001)  # noqa: ASYNC251
    await term.resign()
    watching.result()


class Pulsing:
    """A store in which the pulse has changed at each of so many reads."""

    def __init__(self, store, epoch: int, pulses: int) -> None:
        self._store, self._epoch, self.pulses = store, epoch, pulses

    def __getattr__(self, name: str):
        return getattr(self._store, name)

    async def get(self, key: str) -> bytes | None:
        if key != PULSE_KEY:
            return await self._store.get(key)
        self.pulses = max(0, self.pulses - 1)
        return f"{self._epoch} {self.pulses}".encode()


@pytest.mark.parametrize("is_the_leaders", [True, False])
async def test_a_silent_leader_is_replaced_only_once_its_own_pulse_has_stopped(store, is_the_leaders):
    starved = await bid(store, await store.get(HEAD_KEY), "a", "a:1", timing=Timing(heartbeat_s=3600))
    pulsing = Pulsing(store, starved.epoch if is_the_leaders else starved.epoch - 1, pulses=50)
    successor = await campaign(
        pulsing, "b", "b:1", timing=Timing(poll_s=0.01, silence_s=0.1, pulse_after_s=0.03)
    )
    await asyncio.gather(successor.resign(), starved.resign())
    assert (pulsing.pulses == 0) == is_the_leaders
