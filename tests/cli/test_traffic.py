"""`tasuki traffic` against a real cluster."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tasuki.cluster import running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.errors import ConflictError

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


def test_only_its_own_deployments_are_replaced_unless_it_is_told_otherwise(tmp_path):
    with running_cluster(EXAMPLES / "fabric.json", tmp_path), Exercise(EXAMPLES, tmp_path) as exercise:
        client, theirs = exercise.client, exercise.firsts[-1]
        client.apply(theirs.name, theirs.request())
        with pytest.raises(ConflictError, match=theirs.name):
            exercise.deploy()
        assert [(each.name, each.version) for each in client.deployments()] == [(theirs.name, 1)]
        assert exercise.deploy(replaces=True) == exercise.deploy() == []
