"""Differential fuzzing. $TASUKI_FUZZ multiplies the number of programs."""

import os
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Cells, Segment
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tests.support.drawing import draw_entries
from tests.support.strange_programs import strange_program

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))
PORTS = (1, 2, 3)
NOW_US = 0x1234_5678_9ABC_DE


def check_agreement(program, entries, packets):
    """Outputs, carried bytes, registers and counters. Returns what was sent."""
    interpreter, segment = p4.Interpreter(program, entries), Segment(program)
    cells = {a.name: Cells(a.bits, a.size) for a in program.arrays.values() if a.kind == "register"}
    runner, sent = segment.bind(segment.load_bank(entries), cells), []
    for port, frame in packets:
        expected = interpreter.process(port, frame, now_us=NOW_US)
        carried = sum(size for name, size in expected.emitted if name.startswith(CARRIED_HEADER_PREFIX))
        assert runner.process(port, frame, NOW_US) == (expected.port, expected.frame, carried)
        sent += [] if expected.dropped else [(expected.port, expected.frame)]
    state = interpreter.state
    for name, held in cells.items():
        assert held.nonzero() == {i: value for i, value in state.registers.get(name, {}).items() if value}
    assert segment.counters() == expected_counters(program, segment, state)
    return sent


def expected_counters(program, segment, state):
    counters = {a.name for a in program.arrays.values() if a.kind == "counter"}
    counters |= {table.direct_counter for table in program.tables().values()}
    expected = {}
    for (name, cell), packets in state.packets.items():
        if name in counters:
            index = cell if isinstance(cell, int) else segment.direct_cell(name, cell)
            expected.setdefault(name, {})[index] = (packets, state.octets[name, cell])
    return expected


def edgy_frame(random):
    """Runs of zeros and ones, so that carries, signs and equalities happen."""
    runs = (
        random.choice([bytes(size), b"\xff" * size, random.randbytes(size)])
        for size in random.choices(range(1, 12), k=80)
    )
    return b"".join(runs)[: random.choice([400, 400, 400, random.randrange(200)])]


@pytest.mark.parametrize("batch", range(4 * EFFORT))
def test_strange_programs_mean_the_same(batch):
    for seed in range(40 * batch, 40 * batch + 40):
        program, random = strange_program(seed), Random(seed)
        packets = [(random.choice(PORTS), edgy_frame(random)) for _ in range(24)]
        check_agreement(
            program, draw_entries(program, packets[:12], random, ports=PORTS, groups=True), packets
        )
