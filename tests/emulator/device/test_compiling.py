"""Machine code arrives behind a running segment, and nothing depends on its arriving."""

import time

import pytest
from structlog.testing import capture_logs

from tasuki import p4
from tasuki.emulator.device.compiling import BUSY_SEGMENT_RUNS, BackgroundCompiler
from tasuki.emulator.engine import Segment
from tasuki.emulator.loader import own_loader
from tests.support.programs import samples
from tests.support.waiting import eventually

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def compiler():
    with own_loader() as loader:
        yield BackgroundCompiler(loader)


def counting_runner():
    program = samples.running(
        p4.ReadRegister(samples.OUT, "cells", p4.Const(0)),
        p4.WriteRegister("cells", p4.Const(0), p4.op("+", samples.OUT, 1)),
    )
    program.arrays["cells"] = p4.Array("cells", "register", 1, 32)
    segment = Segment(program)
    return segment, segment.bind(segment.load_bank(p4.Entries()))


def test_a_busy_segment_goes_over_to_machine_code_in_mid_count_and_an_idle_one_is_never_compiled(compiler):
    (idle, _), (busy, runner) = counting_runner(), counting_runner()
    compiler.start({"idle": idle, "busy": busy})
    assert not compiler.is_worth_awaiting("busy")
    counts, installed = [], False
    while not installed:
        installed = busy.machine_code.installed
        counts += [samples.out_of(runner.process(1, samples.frame())) for _ in range(500)]
        compiler.compile_busy_segments()
        time.sleep(0.001)
    assert counts == list(range(len(counts)))
    assert len(counts) > BUSY_SEGMENT_RUNS
    assert not idle.machine_code.installed


def test_a_short_segment_with_much_demand_is_compiled_before_it_has_traffic_and_is_not_awaited(compiler):
    segment, _ = counting_runner()
    compiler.start({"short": segment})
    compiler.compile_busy_segments({"short"})
    assert not compiler.is_worth_awaiting("short")
    eventually(lambda: segment.machine_code.installed)


def test_a_long_segment_is_compiled_before_it_has_traffic(compiler):
    segment = Segment(samples.running(*[p4.Assign(samples.OUT, p4.op("+", samples.OUT, 1))] * 1000))
    compiler.start({"long": segment})
    while compiler.is_worth_awaiting("long"):
        time.sleep(0.01)
    assert segment.machine_code.installed


def test_a_segment_that_cannot_be_compiled_goes_on_as_bytecode(compiler):
    segment = Segment(samples.running(*[p4.Assign(samples.OUT, p4.op("+", samples.OUT, 1))] * 15_000))
    with capture_logs() as logs:
        compiler.start({"huge": segment})
        while not logs:
            time.sleep(0.01)
    assert logs[0]["event"] == "segment stays bytecode"
    runner = segment.bind(segment.load_bank(p4.Entries()))
    assert samples.out_of(runner.process(1, samples.frame())) == 15_000
