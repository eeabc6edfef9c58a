"""`tasuki demo --stock`, as a user runs it."""

import os
import subprocess
import sys

from tests.support.stock import needs_a_lab

DEMO = [sys.executable, "-m", "tasuki", "demo", "--stock", "--pause", "0.3"]


@needs_a_lab
def test_the_demo_loses_nothing():
    finished = subprocess.run(DEMO, capture_output=True, text=True, check=False)
    assert finished.returncode == 0, finished.stdout + finished.stderr
    assert "No packet was lost" in finished.stdout


def test_without_the_switch_it_says_where_to_get_it(tmp_path):
    environment = {**os.environ, "PATH": str(tmp_path)}
    finished = subprocess.run(DEMO, env=environment, capture_output=True, text=True, check=False)
    assert finished.returncode and "github.com/p4lang/behavioral-model" in finished.stderr
