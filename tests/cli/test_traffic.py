"""`tasuki traffic` against a real cluster."""

import json
import subprocess
import sys
from pathlib import Path

from tasuki.cluster import running_cluster

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_every_packet_is_accounted_for_through_the_examples_edits(tmp_path):
    options = ["--state", str(tmp_path), "--pps", "500", "--seconds", "2", "--edits", "2", "--json"]
    with running_cluster(EXAMPLES / "fabric.json", tmp_path):
        done = subprocess.run(
            [sys.executable, "-m", "tasuki", "traffic", str(EXAMPLES), *options],
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stderr.count("is live after") == 2
    assert all(tally["right"] for tally in json.loads(done.stdout)["report"]["tallies"].values())
