"""An orchestrator frees cycles soon, and looks at its whole heap only rarely."""

import asyncio
import gc
import weakref

import pytest

from tasuki.control.collecting import (
    FULL_EVERY_S,
    Heap,
    YoungObjects,
    collect_garbage,
    is_full_collection_due,
)
from tests.support.waiting import until


class Cycle:
    def __init__(self):
        self.itself = self


async def test_a_new_cycle_is_freed_with_no_look_at_old_objects():
    old = Cycle()
    gc.collect(1)
    gc.disable()
    collecting = asyncio.create_task(collect_garbage(is_idle=lambda: True))
    try:
        old, new = weakref.ref(old), weakref.ref(Cycle())
        await until(lambda: new() is None)
        assert old() is not None
    finally:
        collecting.cancel()
        gc.enable()


def test_scans_are_only_samples_until_cycles_keep_coming():
    young, scans = YoungObjects(), []

    def count(phase, _info):
        scans.extend([phase] * (phase == "start"))

    gc.collect()
    gc.disable()
    gc.callbacks.append(count)
    try:
        for _ in range(1000):
            young.take_a_turn()
        quiet_scans, cycles = len(scans), []
        for _ in range(1000):
            cycles.append(weakref.ref(Cycle()))
            young.take_a_turn()
        left = sum(each() is not None for each in cycles)
    finally:
        gc.callbacks.remove(count)
        gc.enable()
    assert quiet_scans < 200
    assert left < 10
    gc.collect()
    assert not any(each() for each in cycles)


@pytest.mark.parametrize(
    ("present", "when_idle", "when_busy"),
    [
        (Heap(FULL_EVERY_S / 2, 15_000_000), False, False),
        (Heap(FULL_EVERY_S, 10_000_000), True, False),
        (Heap(1, 20_000_000), True, False),
        (Heap(2 * FULL_EVERY_S, 10_000_000), True, True),
        (Heap(1, 40_000_000), True, True),
    ],
)
def test_a_full_collection_waits_for_an_idle_moment_but_not_for_ever(present, when_idle, when_busy):
    due = [is_full_collection_due(Heap(0, 10_000_000), present, is_idle=each) for each in (True, False)]
    assert due == [when_idle, when_busy]
