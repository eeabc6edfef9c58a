"""What a machine says of its nodes' processes, and to whom."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from tasuki.wire.process_probe import (
    DISK_PATIENCE_S,
    DiskWaits,
    ProcessState,
    ProcessStates,
    state_of_process,
)
from tests.emulator.node.rig import directory_of
from tests.support.graphs import square
from tests.support.keyrings import keyring
from tests.support.process_probes import process_probe_of
from tests.support.waiting import until

SPINS_IN_A_THREAD = (
    "import threading; threading.Timer(0.5, exec, ['print(flush=True)\\nwhile True: pass']).start()"
)


async def test_a_process_of_which_any_thread_wants_a_core_is_told_from_one_that_is_stopped():
    directory = directory_of(square(), one_machine=True)
    command = [sys.executable, "-c", SPINS_IN_A_THREAD]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as process,  # noqa: ASYNC220
        process_probe_of(directory) as pids,
        closing(ProcessStates(directory)) as process_states,
    ):
        try:
            process.stdout.readline()
            pids["a"] = process.pid
            await until(lambda: process_states.of("a") is ProcessState.WORKING)
            process.send_signal(signal.SIGSTOP)
            await until(lambda: process_states.of("a") is ProcessState.STOPPED)
            process.send_signal(signal.SIGCONT)
            await until(lambda: process_states.of("a") is ProcessState.WORKING)
        finally:
            process.kill()


async def test_a_process_that_waits_in_the_kernel_as_for_its_disk_is_given_some_seconds(tmp_path):
    """The parent of a `posix_spawn` is in that state until the child has opened its files."""
    os.mkfifo(pipe := tmp_path / "pipe")
    opening = os.POSIX_SPAWN_OPEN, 0, str(pipe), os.O_RDONLY, 0
    spawn = f"import os; os.posix_spawn('/bin/true', ['true'], {{}}, file_actions=[{opening}])"
    with subprocess.Popen([sys.executable, "-c", spawn]) as process:  # noqa: ASYNC220
        try:
            stat = Path(f"/proc/{process.pid}/task/{process.pid}/stat")
            await until(lambda: stat.read_text().rpartition(")")[2].split()[0] == "D")
            await until(lambda: state_of_process(process.pid) is ProcessState.UNKNOWN)
            waits, seconds = DiskWaits(), range(3 * int(DISK_PATIENCE_S))
            assert [now_s for now_s in seconds if waits.is_brief(process.pid, now_s)] == [0, 1, 2, 3]
            assert waits.is_brief(process.pid, 60), "It has answered meanwhile, so nobody has asked."
        finally:
            os.close(os.open(pipe, os.O_WRONLY))
    assert not waits.is_brief(process.pid, 61)


async def test_the_answer_of_a_process_probe_expires_once_the_probe_is_gone():
    directory = directory_of(square(), one_machine=True)
    with closing(ProcessStates(directory)) as process_states:
        with process_probe_of(directory):
            await until(lambda: process_states.of("a") is ProcessState.WORKING)
        await until(lambda: process_states.of("a") is ProcessState.UNKNOWN)


async def test_a_process_probe_with_another_secret_is_not_heard():
    directory = directory_of(square(), one_machine=True)
    with (
        process_probe_of(replace(directory, keyring=keyring(b"other"))),
        closing(ProcessStates(directory)) as process_states,
    ):
        for _ in range(10):
            assert process_states.of("a") is ProcessState.UNKNOWN
            await asyncio.sleep(0.01)


async def test_a_machine_is_behind_congestion_only_while_some_answers_come_and_some_do_not():
    directory = directory_of(square(), one_machine=True)
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as sleeper,  # noqa: ASYNC220
        closing(ProcessStates(directory)) as states,
    ):
        with process_probe_of(directory) as pids:
            pids["a"] = sleeper.pid
            for _ in range(4):
                assert not states.is_behind_congestion("a")
                await asyncio.sleep(0.15)
        states.is_behind_congestion("a")  # These questions are lost.
        with process_probe_of(directory) as pids:
            pids["a"] = sleeper.pid
            await until(lambda: states.of("a") is ProcessState.UNKNOWN and states.is_behind_congestion("a"))
        await until(lambda: states.of("a") is ProcessState.UNKNOWN and not states.is_behind_congestion("a"))
