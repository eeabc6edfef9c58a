"""`tasuki place --link` writes a program and a P4Info for every switch."""

import json
import shutil

from typer.testing import CliRunner

from tasuki.cli.exits import ExitCode
from tasuki.cli.root import app
from tasuki.p4runtime.p4info import read_p4info
from tests.support.interpreted_switch import ResubmittingInterpreter
from tests.support.stock import EXAMPLES


def test_each_switch_gets_its_segments_and_a_deployment_that_cannot_be_linked_is_named(tmp_path):
    shutil.copytree(EXAMPLES / "programs", tmp_path / "programs")
    shutil.copy(EXAMPLES / "fabric.json", tmp_path)
    (tmp_path / "deployments").mkdir()
    for name in ("deployments/firewall", "extras/mirror", "extras/policer"):
        shutil.copy(EXAMPLES / f"{name}.json", tmp_path / "deployments")
    options = ["--out", str(tmp_path / "out"), "--time-limit", "0", "--cores", "1", "--link"]
    result = CliRunner().invoke(app, ["place", str(tmp_path), *options])

    assert result.exit_code == ExitCode.REFUSED, result.output
    folder = tmp_path / "out" / "_linked"
    index = json.loads((folder / "linked.json").read_bytes())
    assert index["refused"].keys() == {"mirror", "policer"}
    assert "clones" in index["refused"]["mirror"] and "meters with rates" in index["refused"]["policer"]
    assert all(f"not linked: {reason}" in result.output for reason in index["refused"].values())
    assert len(index["slots"]) == len(json.loads((EXAMPLES / "fabric.json").read_bytes())["switches"])

    plan = json.loads((tmp_path / "out" / "plan.json").read_bytes())
    (segments,) = (each["segments"] for each in plan["deployments"] if each["name"] == "firewall")
    placed = {(host["switch"], f"firewall/{n}") for n, each in enumerate(segments) for host in each["hosts"]}
    assert {(switch, name) for switch, slots in index["slots"].items() for name in slots} == placed
    for switch, slots in index["slots"].items():
        program = ResubmittingInterpreter((folder / f"{switch}.bmv2.json").read_bytes()).program
        described = {
            t.preamble.name for t in read_p4info((folder / f"{switch}.p4info.txtpb").read_text()).tables
        }
        assert {"arrive", "depart"} <= described <= program.tables().keys()
        for name, slot in slots.items():
            rows = json.loads((tmp_path / "out" / f"{name}.entries.json").read_bytes())["table_entries"]
            assert {f"s{slot}.{row['table']}" for row in rows} <= described
