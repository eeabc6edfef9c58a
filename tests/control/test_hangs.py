"""The leader's thread is shared by the clock, and an orchestrator whose loop has stopped ends itself."""

import asyncio
import signal
import subprocess
import sys

import pytest

from tasuki.control.pacing import Pace

HANGING = """
import asyncio, re, threading
from tasuki.control.hangs import die_if_hung

async def hang():
    watching = asyncio.create_task(die_if_hung(0.5))
    await asyncio.sleep(0.1)
    %s

asyncio.run(hang())
"""


@pytest.mark.parametrize("how", ["re.match('(a+)+b', 'a' * 99)", "threading.Event().wait()"])
def test_a_loop_that_spins_or_is_blocked_ends_the_process_and_says_where(how):
    done = subprocess.run([sys.executable, "-c", HANGING % how], capture_output=True, text=True, timeout=120)
    assert (done.returncode, "in hang" in done.stderr) == (-signal.SIGPROF, True)


async def test_however_many_requests_are_at_work_each_round_of_the_loop_has_one_slice():
    rounds, slices_by_round = 0, []

    async def work():
        pace = Pace()
        for _ in range(3):
            while not pace.is_due:
                pass
            await pace.step()
            slices_by_round.append(rounds)

    working = asyncio.gather(*(work() for _ in range(16)))
    while not working.done():
        rounds += 1
        await asyncio.sleep(0)
    assert len(set(slices_by_round)) == len(slices_by_round) == 48
