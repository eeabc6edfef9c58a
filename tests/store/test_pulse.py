"""A leader that is busy, or only lacks a core, keeps its term. One that hangs does not."""

import asyncio
import contextlib
import time

import pytest

from tasuki.store import Timing, campaign
from tasuki.store.election import DEFAULT_TIMING, PULSE_KEY, bid
from tasuki.store.fence import HEAD_KEY
from tasuki.store.pulse import LateHeartbeat, keep_a_pulse


def last_pulse_s(share_of_a_core: float) -> float:
    """Return for how long an event loop is vouched for, if it never writes another heartbeat."""
    late, looks_s = LateHeartbeat(DEFAULT_TIMING, 0, 100), [quarter / 4 for quarter in range(400)]
    assert not late.is_explained(0.1, 100)
    return max((s for s in looks_s if late.is_explained(s, 100 + s * share_of_a_core)), default=0)


def test_an_event_loop_that_is_blocked_gets_no_pulse():
    assert not last_pulse_s(0)


@pytest.mark.parametrize("share_of_a_core", [1, 0.5])
def test_an_event_loop_that_spins_gets_pulses_only_until_it_has_had_its_processor_time(share_of_a_core):
    assert last_pulse_s(share_of_a_core) == pytest.approx(15 / share_of_a_core, abs=0.5)


def test_a_starved_event_loop_gets_pulses_for_a_minute_at_most():
    assert 50 < last_pulse_s(0.02) < 60
    assert last_pulse_s(0.0001) < 60


@contextlib.asynccontextmanager
async def pulsing(url: str, address: str):
    timing = Timing(pulse_after_s=0.05, work_per_heartbeat_s=600, longest_starvation_s=600)
    task = asyncio.create_task(keep_a_pulse(url, address, timing))
    yield
    task.cancel()
    await asyncio.wait([task])


def work_in_c(seconds: float) -> None:
    """Keep the core and the interpreter's lock, as a collection of garbage does."""
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        sum(range(1_000_000))


async def test_pulses_are_written_for_a_busy_leader_and_name_its_term(store, url):
    term = await bid(store, await store.get(HEAD_KEY), "a", "a:1", timing=Timing(heartbeat_s=3600))
    seen = {None}
    async with pulsing(url, "a:1"), asyncio.timeout(50):
        while len(seen) < 4:
            work_in_c(0.05)
            seen.add(await store.get(PULSE_KEY))
    await term.resign()
    assert {each.split()[0] for each in seen if each} == {str(term.epoch).encode()}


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
    watched = Pulsing(store, starved.epoch if is_the_leaders else starved.epoch - 1, pulses=50)
    successor = await campaign(
        watched, "b", "b:1", timing=Timing(poll_s=0.01, silence_s=0.1, pulse_after_s=0.03)
    )
    await asyncio.gather(successor.resign(), starved.resign())
    assert (watched.pulses == 0) == is_the_leaders
