"""A switch that hangs although its programs were checked."""

import asyncio
import signal
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

from tasuki import p4
from tasuki.emulator import hangs
from tasuki.emulator.engine import Segment
from tests.control.domain import rig as rigging
from tests.support.waiting import until


def spinning_program():
    """A program that admission refuses. Here it is loaded straight into a switch."""
    target = p4.Field("ethernet", "target")
    inputs = (*[p4.Literal(1, 16384)] * 60, target)
    hashing = p4.Hash(target, p4.Const(0), p4.Calculation("crc8_custom", inputs), p4.Const(256))
    states = {
        "start": p4.ParserState("start", (p4.Extract("ethernet"),), default="spin"),
        "spin": p4.ParserState("spin", (hashing,), default="spin"),
    }
    return replace(rigging.program(), parser=p4.Parser("start", states))


async def test_a_switch_that_hangs_ends_itself_so_that_it_can_be_restarted(rig, leader, hosts):
    spinning = replace(rigging.segment(), program=rigging.keep(p4.dump_program(spinning_program())))
    await leader.deploy(1, rigging.bank(11), hosts.address, loaded=spinning)
    hosts.send(16)
    await until(lambda: rig.exit_code("s0") is not None)
    assert rig.exit_code("s0") == -signal.SIGALRM
    await until(lambda: "s0" in leader["s1"].generations[1].cut)
    assert [rig.exit_code(name) for name in ("left", "s1", "right")] == [None] * 3


def work_through_slow_packets():
    """Keeps the event loop from turning for twice as long as a hang may last."""

    async def work():
        segment = Segment(rigging.program())
        runner = segment.bind(segment.load_bank(p4.load_entries(b'{"table_entries": []}', segment.program)))
        until_s = time.process_time() + 2 * hangs.HUNG_AFTER_CPU_S
        with hangs.dying_if_hung():
            while time.process_time() < until_s:
                sum(range(100_000))
                runner.process(1, bytes(64))

    asyncio.run(work())


def test_a_switch_that_still_finishes_packets_is_only_busy():
    command = "from tests.control.domain.test_hangs import work_through_slow_packets as work; work()"
    assert subprocess.run([sys.executable, "-c", command], cwd=Path(__file__).parents[3]).returncode == 0
