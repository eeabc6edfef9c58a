"""The README's and the guides' commands run as written, and the API page's examples are valid."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import yaml

from tasuki.client.testing import run_tests_of
from tasuki.cluster import running_cluster
from tasuki.fabric import load_fabric, load_service

ROOT = Path(__file__).parents[2]
END = "end-of-command"


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


def steps_of(page):
    """Each command, with the first whole line that it is shown to print."""
    for step in re.split(r"^\$ ", "".join(blocks(page, "console")), flags=re.MULTILINE)[1:]:
        command, *shown = step.splitlines()
        yield command, next((line for line in shown if line != "…"), "")


def wording(text):
    """Without the figures and the switches, which are the search's to choose."""
    return " ".join(re.sub(r"(pod|plane)\d-\w+|\d[\d,]*(\.\d+)?", "N", text).split())


def run_steps(steps, folder, **variables):
    script = "".join(f"{command}\necho {END} $?\n" for command, _ in steps)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("TASUKI_")}
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{environment['PATH']}"
    done = subprocess.run(
        ["bash", "-c", script], cwd=folder, env=environment | variables, capture_output=True, text=True
    )
    results = re.findall(rf"(.*?){END} (\d+)\n", done.stdout, re.DOTALL)
    for (command, shown), (printed, code) in zip(steps, results, strict=True):
        assert code == (command.partition("# exits with ")[2] or "0"), f"{command}\n{printed}\n{done.stderr}"
        assert wording(shown) in wording(printed), command


def test_the_tutorial_runs_as_written(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (up, _), *steps = steps_of("tutorials/tutorial.md")
    _, _, fabric, _, state = shlex.split(up)
    with running_cluster(tmp_path / fabric, tmp_path / state):
        run_steps(steps, tmp_path)
        subprocess.run(
            [sys.executable, "-c", *blocks("reference/api.md", "python")], cwd=tmp_path, check=True
        )


def test_the_guide_to_ones_own_program_runs_as_written(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    with running_cluster(tmp_path / "examples/fabric.json", tmp_path / "run"):
        run_steps(list(steps_of("tutorials/your-program.md")), tmp_path, TASUKI_STATE="run")


def test_the_readmes_commands_run_as_written(tmp_path):
    """With a program's JSON, so that it needs no p4c. What runs until it is ended has tests of its own."""
    shutil.copy(ROOT / "examples/controller/learning.json", tmp_path / "mine.json")
    [block] = blocks("../README.md", "sh")
    commands = [line for line in block.replace("mine.p4", "mine.json").splitlines() if " & " not in line]
    with running_cluster(ROOT / "examples/fabric.json", tmp_path / "run"):
        run_steps([(command, "") for command in commands], tmp_path)


def test_the_guide_to_changing_the_fabric_runs_as_written(tmp_path):
    with running_cluster(ROOT / "examples/fabric.json", tmp_path / "run"):
        run_steps(list(steps_of("operating/changing-the-fabric.md")), tmp_path, TASUKI_STATE="run")


def test_the_formats_that_are_shown_can_be_read():
    fabric, deployment = map(yaml.safe_load, blocks("reference/api.md", "yaml"))
    assert load_service(deployment, load_fabric(fabric)).ports


def test_the_tests_that_are_shown_pass_on_the_firewall(tmp_path):
    (tests := tmp_path / "tests.yaml").write_text(*blocks("tutorials/trying-an-edit.md", "yaml"))
    report = run_tests_of(ROOT / "examples/deployments/firewall.json", tests)
    assert (report.passed, report.failed) == (4, 0)
