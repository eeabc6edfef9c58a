"""Machine code arrives behind a running segment, and nothing depends on its arriving."""

import subprocess
import sys
import time

import pytest
from structlog.testing import capture_logs

from tasuki import p4
from tasuki.emulator.device.compiling import BackgroundCompiler
from tasuki.emulator.engine import CodeCache, Segment
from tests.support.programs import samples

pytestmark = pytest.mark.timeout(120)


def counting_runner():
    program = samples.running(
        p4.ReadRegister(samples.OUT, "cells", p4.Const(0)),
        p4.WriteRegister("cells", p4.Const(0), p4.op("+", samples.OUT, 1)),
    )
    program.arrays["cells"] = p4.Array("cells", "register", 1, 32)
    segment = Segment(program)
    return segment, segment.bind(segment.load_bank(p4.Entries()))


def count_until_machine_code_has_run(folder):
    segment, runner = counting_runner()
    BackgroundCompiler(CodeCache(folder, b"secret")).start({"counting": segment})
    counts, installed = [], False
    while not installed:
        installed = segment.machine_code.installed
        counts.append(samples.out_of(runner.process(1, samples.frame())))
        time.sleep(0.001)
    assert counts == list(range(len(counts)))


def test_a_segment_goes_over_to_machine_code_in_mid_count_and_llvm_stays_out_of_its_process(tmp_path):
    script = f"""
import pathlib, sys
from tests.emulator.device.test_compiling import count_until_machine_code_has_run
count_until_machine_code_has_run(pathlib.Path({str(tmp_path)!r}))
assert "llvmlite" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=samples.__file__.rpartition("/tests/")[0])


def test_a_segment_that_cannot_be_compiled_goes_on_as_bytecode(tmp_path):
    segment, runner = counting_runner()
    with capture_logs() as logs:
        BackgroundCompiler(CodeCache(tmp_path / "no" / "such", b"secret")).start({"counting": segment})
        while not logs:
            time.sleep(0.01)
    assert logs[0]["event"] == "segment stays bytecode"
    assert [samples.out_of(runner.process(1, samples.frame())) for _ in range(2)] == [0, 1]
