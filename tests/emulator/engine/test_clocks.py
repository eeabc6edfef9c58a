"""A program's clock is the same on every machine."""

import shutil
import subprocess
import sys

import pytest

from tasuki import p4
from tasuki.emulator.engine import Compiler, RunningSegment
from tests.live.test_clocks_of_machines import A_DAY_AHEAD
from tests.support.programs import samples

AN_HOUR_US = 3600 * 10**6


def timestamp_us() -> int:
    """Return what a program reads as `ingress_global_timestamp` now."""
    clock = p4.Field(p4.STANDARD_METADATA, "ingress_global_timestamp")
    compiler = Compiler(
        samples.running(p4.Assign(samples.OUT, clock), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    )
    segment = RunningSegment(compiler.image)
    runner = segment.bind(segment.add_bank(compiler.bank_image(p4.Entries())), {})
    return int.from_bytes(runner.process(1, bytes(64)).frame[5:13])


def test_a_machine_that_was_booted_a_day_earlier_gives_a_program_the_same_time(pytestconfig):
    if not shutil.which("unshare") or subprocess.run([*A_DAY_AHEAD, "true"], check=False).returncode:
        pytest.skip("time namespaces are not allowed")
    command = [*A_DAY_AHEAD, sys.executable, "-c", f"import {__name__} as this; print(this.timestamp_us())"]
    there_us, here_us = int(subprocess.check_output(command, cwd=pytestconfig.rootpath)), timestamp_us()
    assert here_us > 0
    assert abs(there_us - here_us) < AN_HOUR_US
