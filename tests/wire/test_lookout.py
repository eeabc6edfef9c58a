"""What a machine says of its nodes' processes, and to whom."""

import asyncio
import signal
import subprocess
import sys
from contextlib import closing
from dataclasses import replace

from tasuki.wire.lookout import Sighting, Sightings
from tests.emulator.node.rig import directory_of
from tests.support.graphs import square
from tests.support.lookouts import lookout_of
from tests.support.waiting import until

SPINS_IN_A_THREAD = (
    "import threading; threading.Timer(0.5, exec, ['print(flush=True)\\nwhile True: pass']).start()"
)


async def test_a_process_of_which_any_thread_wants_a_core_is_told_from_one_that_is_stopped():
    directory = directory_of(square(), one_machine=True)
    command = [sys.executable, "-c", SPINS_IN_A_THREAD]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as process,  # noqa: ASYNC220
        lookout_of(directory) as pids,
        closing(Sightings(directory)) as sightings,
    ):
        try:
            process.stdout.readline()
            pids["a"] = process.pid
            await until(lambda: sightings.of("a") is Sighting.WORKING)
            process.send_signal(signal.SIGSTOP)
            await until(lambda: sightings.of("a") is Sighting.STOPPED)
            process.send_signal(signal.SIGCONT)
            await until(lambda: sightings.of("a") is Sighting.WORKING)
        finally:
            process.kill()


async def test_the_word_of_a_lookout_that_has_gone_runs_out():
    directory = directory_of(square(), one_machine=True)
    with closing(Sightings(directory)) as sightings:
        with lookout_of(directory):
            await until(lambda: sightings.of("a") is Sighting.WORKING)
        await until(lambda: sightings.of("a") is Sighting.UNKNOWN)


async def test_a_lookout_with_another_secret_is_not_heard():
    directory = directory_of(square(), one_machine=True)
    with lookout_of(replace(directory, secret=b"other")), closing(Sightings(directory)) as sightings:
        for _ in range(10):
            assert sightings.of("a") is Sighting.UNKNOWN
            await asyncio.sleep(0.01)
