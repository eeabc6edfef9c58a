"""The commands as a person or a script runs them. docs/tutorials/tutorial.md runs the rest."""

import json
import os
import shlex
import subprocess
import sys
import threading
from xml.etree import ElementTree

import pytest
import typer.main
import yaml
from typer.testing import CliRunner

from tasuki.cli import remote
from tasuki.cli.display import plain
from tasuki.cli.root import app
from tasuki.client import Client
from tasuki.errors import ConflictError, InputError, TasukiError
from tasuki.p4c import has_p4c
from tests.support import language
from tests.support.cluster import DEPTH, FABRIC, RACKS, deployment
from tests.support.programs import samples
from tests.support.waiting import eventually


@pytest.fixture
def tasuki(rig):
    def run(line, *, exits=0):
        arguments = [*shlex.split(line), "--state", str(rig.cluster.state.path)]
        result = CliRunner().invoke(app, arguments, catch_exceptions=False)
        assert result.exit_code == exits, result.output
        return result.stdout

    return run


def write(folder, name, keys):
    """As YAML, with its program and entries in files of their own."""
    (folder / "parts").mkdir(exist_ok=True)
    for key in ("program", "entries"):
        if not isinstance(keys[key], str):
            (folder / "parts" / f"{key}.json").write_text(json.dumps(keys[key]))
            keys[key] = f"parts/{key}.json"
    (folder / f"{name}.yaml").write_text(yaml.safe_dump(keys))
    return folder / f"{name}.yaml"


def commands(group):
    for command in group.commands.values():
        yield from commands(command) if hasattr(command, "commands") else [command]


def test_every_command_has_an_example_and_json():
    for command in commands(typer.main.get_command(remote.app)):
        assert "  tasuki " in command.help
        assert "output" in [parameter.name for parameter in command.params]


def test_every_reading_command_speaks_to_people_and_to_scripts(rig, tasuki, tmp_path):
    file = write(tmp_path, "app", deployment(vni := rig.vni()))
    assert "acknowledged and live" in tasuki(f"apply {file} --wait")
    rig.add_tenant("acme", rig.vni())
    rig.send(vni, samples.frame(a=1, b=1))
    eventually(lambda: rig.client.deployment("app").drops)
    host = rig.client.deployment("app").hosts[0]
    for line, expected in {
        "status": "app",
        "status app": "1 → 2",
        f"plan {file}": "would go to version 2 only with --force",
        "explain app": "m.step",
        "graph app": "cluster_1",
        f"trace app --port 1 --frame {samples.frame(a=1).hex()}": "set(to=1001)",
        "trace app --port 1 --dst 10.0.0.2:80": "miss",
        "counters app seen": "ingress.seen",
        "registers app latest": "4 cells of 16 bits",
        "drops app": "program",
        "switches": host,
        f"switches {host}": "P4Runtime",
        "endpoints": RACKS[0],
        f"drain {host} --dry-run": "would be drained",
        f"capture {RACKS[2]} pod0-leaf4 --seconds 0.01": "No packet",
        "rollout status app": "Seconds since the request arrived: read",
        "rollout history app": "operator",
        "audit": "Tenant acme is added",
        "events app --since 1h": "Version 1 is live",
        "tenant list": "acme",
    }.items():
        assert expected in tasuki(line), line
        json.loads(tasuki(f"{line} -o json"))


def test_a_graph_is_an_svg_with_every_table(rig, tasuki, tmp_path):
    rig.deploy("drawn", rig.vni())
    tasuki(f"graph drawn -w {tmp_path / 'graph.svg'}")
    words = set(ElementTree.parse(tmp_path / "graph.svg").getroot().itertext())
    assert words >= {"2 B", *(table.name for table in rig.client.graph("drawn").tables)}


def test_a_refusal_exits_with_3(rig, tasuki, tmp_path):
    file = write(tmp_path, "huge", deployment(rig.vni(), size=1 << 26))
    assert "would be refused" in tasuki(f"plan {file}", exits=3)
    assert json.loads(tasuki(f"apply {file} -o json", exits=3))["reasons"]


def test_a_plan_exits_with_4_if_asked_when_the_cluster_differs_from_a_file(rig, tasuki, tmp_path):
    file = write(tmp_path, "app", deployment(vni := rig.vni()))
    tasuki(f"plan {file} --exit-code", exits=4)
    tasuki(f"apply {file} --wait")
    assert json.loads(tasuki(f"plan {file} --exit-code -o json"))["differs"] is False

    tasuki("entries add app step1 key=16 set to=5")
    assert "1 not in the file" in tasuki(f"plan {file} --exit-code", exits=4)
    tasuki("entries delete app step1 key=16")
    tasuki(f"plan {file} --exit-code")

    new = write(tmp_path / "parts", "new", deployment(rig.vni()))
    tasuki(f"plan {new} {file} --exit-code", exits=4)
    write(tmp_path, "app", deployment(vni, mark=9))
    tasuki(f"plan {file} --exit-code", exits=4)
    assert json.loads(tasuki(f"plan {file} -o json"))["differs"] is True
    write(tmp_path, "app", deployment(vni, size=1 << 26))
    tasuki(f"plan {file} --exit-code", exits=3)


def test_a_paused_rollout_waits_and_an_undo_brings_back_the_old_entries(rig, tasuki, tmp_path):
    def mark():
        traced = json.loads(tasuki(f"trace app --port 1 --frame {samples.frame(a=1).hex()} -o json"))
        return bytes.fromhex(traced["frame"])[12]

    rig.deploy("app", vni := rig.vni(), mark=7)
    file = write(tmp_path, "app", deployment(vni, mark=8))
    tasuki("rollout pause app")
    tasuki(f"apply {file} --base-version 1")
    with pytest.raises(ConflictError):
        tasuki(f"apply {file} --base-version 1")
    assert "waiting for someone to resume it" in tasuki("rollout status app")
    assert mark() == 7
    tasuki("rollout resume app --wait")
    assert mark() == 8
    assert "version 3" in tasuki("rollout undo app --wait")
    assert mark() == 7


def test_a_blocked_drain_exits_with_3_and_its_name_is_not_reused_by_accident(rig, tasuki):
    rig.deploy("app", rig.vni())
    first, second = FABRIC.endpoints[RACKS[0]].switches
    assert "no_path" in tasuki(f"drain {first} {second}", exits=3)
    with pytest.raises(ConflictError):
        tasuki(f"drain {first} plane0")
    tasuki(f"undrain {first}")
    assert rig.client.all_maintenance() == []


def test_p4_source_without_p4c_says_what_to_do(rig, tmp_path):
    file = write(tmp_path, "app", deployment(rig.vni(), program="app.p4"))
    environment = os.environ | {"PATH": str(tmp_path), "TASUKI_STATE": str(rig.cluster.state.path)}
    done = subprocess.run(
        [sys.executable, "-m", "tasuki", "apply", file], env=environment, capture_output=True
    )
    assert done.returncode == 1
    assert b"p4c-bm2-ss app.p4 -o app.json" in done.stderr


def test_a_name_cannot_steer_the_terminal():
    assert plain("table\x1b[2J[bold]").plain == "table?[2J[bold]"


def test_a_new_token_or_one_changed_right_does_not_widen_a_tenants_other_rights(rig, tasuki):
    vni = rig.vni()
    first = json.loads(
        tasuki(f"tenant add acme --vni {vni} --endpoint {RACKS[0]} --most-deployments 1 -o json")
    )
    narrow = rig.client.tenants()
    with pytest.raises(ConflictError, match="tenant rotate acme"):
        tasuki(f"tenant add acme --vni {vni}")
    rig.http().put("/v1/tenants/acme", json={"vnis": [{"first": vni, "last": vni}]}).raise_for_status()
    token = json.loads(tasuki("tenant rotate acme -o json"))["token"]
    assert rig.client.tenants() == narrow
    assert rig.http(first["token"]).get("/v1/caller").status_code == 401

    tasuki("tenant set acme --most-deployments 2")
    assert rig.client.tenants() == [narrow[0].model_copy(update={"most_deployments": 2})]
    tasuki("tenant set acme --anywhere")
    assert rig.http(token).get("/v1/caller").json()["tenant"]["endpoints"] is None


def test_plan_and_apply_name_each_table_that_writes_keep_different_from_the_file(rig, tasuki, tmp_path):
    vni = rig.vni()
    same = write(tmp_path, "drifted", deployment(vni))
    assert "differ" not in tasuki(f"apply {same} --wait")
    rig.client.write("drifted", delete=rig.client.entries("drifted").table_entries[:1])
    planned = tasuki(f"plan {same}")
    assert "owned_tables" in planned
    assert not any(misleading in planned for misleading in ("no change", "Go ahead"))
    for size in (None, 32):
        file = write(tmp_path, "drifted", deployment(vni, size=size)) if size else same
        assert all("! step0: 1 missing" in tasuki(f"{command} {file}") for command in ("plan", "apply"))
    assert json.loads(tasuki(f"apply {file} -o json"))["drift"]["step0"]["missing"] == 1
    file = write(tmp_path, "drifted", deployment(vni, keep_entries=False))
    assert not any("differ" in tasuki(f"{command} {file}") for command in ("plan", "apply"))


def _files(folder, **documents):
    for name, keys in documents.items():
        (folder / f"{name}.json").write_text(json.dumps(keys))
    return " ".join(str(folder / f"{name}.json") for name in documents)


def test_several_files_are_sent_side_by_side_and_answered_in_order(rig, tasuki, tmp_path, monkeypatch):
    files = _files(tmp_path, **{name: deployment(rig.vni()) for name in ("third", "first", "second")})
    all_are_sent, apply = threading.Barrier(3, timeout=30), Client.apply
    with monkeypatch.context() as patch:
        patch.setattr(
            Client, "apply", lambda *given, **more: all_are_sent.wait() * 0 or apply(*given, **more)
        )
        said = tasuki(f"apply {files} --wait")
    assert [line.partition(":")[0] for line in said.splitlines()] == ["third", "first", "second"]
    assert said.count("acknowledged and live") == 3
    assert tasuki(f"apply {files}").count("nothing was sent") == 3


def test_a_file_may_take_the_vni_that_an_earlier_file_of_the_same_command_gives_up(rig, tasuki, tmp_path):
    vni = rig.vni()
    tasuki(f"apply {_files(tmp_path, giver=deployment(vni))} --wait")
    files = _files(tmp_path, giver=deployment(rig.vni(), size=32), taker=deployment(vni))
    assert tasuki(f"apply {files} --wait").count("acknowledged and live") == 2


def test_an_error_in_one_of_several_files_names_it_and_the_others_are_applied(rig, tasuki, tmp_path):
    files = _files(tmp_path, unsound=deployment(rig.vni(), copies=-1), sound=deployment(rig.vni()))
    with pytest.raises(TasukiError, match=r"^unsound: "):
        tasuki(f"apply {files}")
    assert rig.client.deployment("sound").version == 1


def test_plan_tells_deleting_every_entry_from_changing_nothing(rig, tasuki, tmp_path):
    vni = rig.vni()
    same = write(tmp_path, "diffed", deployment(vni))
    tasuki(f"apply {same} --wait -m 'The first'")
    assert "no change to its program, entries or ports" in tasuki(f"plan {same}")
    assert "nothing was sent" in tasuki(f"apply {same}")
    assert rig.client.deployment("diffed").version == 1

    edited = deployment(vni, size=32, deliver_to="127.0.0.1:9", entries={"table_entries": []})
    file = write(tmp_path, "diffed", edited)
    expected = [
        "~ table step0: size",
        "- entries of step0: 1 removed; 0 in all",
        "~ port 2: deliver_to None → 127.0.0.1:9",
    ]
    assert all(line in tasuki(f"plan {file}") for line in expected)
    tasuki(f"apply {file} --wait")
    assert all(line in tasuki("rollout diff diffed") for line in expected)
    assert "The first" in tasuki("rollout history diffed")

    (tmp_path / "fetched.json").write_text(tasuki("rollout show diffed 1"))
    tasuki(f"apply {tmp_path / 'fetched.json'}")
    assert "no change" in tasuki("rollout diff diffed 1 3")


def test_a_file_that_replaces_is_not_unchanged_once_its_entries_have_been_written_to(rig, tasuki, tmp_path):
    file = write(tmp_path, "written", deployment(rig.vni(), keep_entries=False))
    tasuki(f"apply {file} --wait")
    row = {"table": "step0", "match": {"key": 9}, "action_name": "set", "action_params": {"to": 1}}
    rig.http().post("/v1/deployments/written/entries", json={"insert": [row]}).raise_for_status()
    planned = tasuki(f"plan {file}")
    assert "written rows of step0: 1 discarded" in planned
    assert "would discard 1 written row" in planned
    assert "version 2 is acknowledged" in tasuki(f"apply {file}")


def test_init_writes_a_deployment_that_goes_live_within_a_tenants_rights(rig, tasuki, tmp_path):
    token = rig.add_tenant("acme", rig.vni(), endpoints=[RACKS[2]])
    for name in ("first", "second"):
        (tmp_path / f"{name}.json").write_text(json.dumps(deployment(0)["program"]))
        with pytest.raises(InputError, match="tasuki init"):
            tasuki(f"apply {tmp_path / name}.json")
        tasuki(f"init {tmp_path / name}.json --ports 3 --token {token}")
        assert "live" in tasuki(f"apply {tmp_path / name}.yaml --wait --token {token}")

    file = tmp_path / "first.yaml"
    head, entries = file.read_text().split("# entries:")
    file.write_text(head + "entries:" + entries.replace("\n# ", "\n").replace("VALUE", "1"))
    tasuki(f"apply {file} --wait --token {token}")
    assert len(rig.client.entries("acme.first").table_entries) == DEPTH


@pytest.mark.skipif(not has_p4c(), reason="needs p4c-bm2-ss on PATH")
def test_init_names_the_same_include_folder_from_behind_a_symbolic_link(tasuki, tmp_path):
    for folder in ("include", "releases/one"):
        (tmp_path / folder).mkdir(parents=True)
    (current := tmp_path / "current").symlink_to("releases/one")
    (current / "mine.p4").write_text("#include <whole.p4>\n")
    (tmp_path / "include/whole.p4").write_text(language.SOURCE.read_text())
    tasuki(f"init {current}/mine.p4 -I {tmp_path}/include")
    assert 'include_dirs: ["../../include"]' in (current / "mine.yaml").read_text()


@pytest.mark.parametrize(("file", "what"), [("a.p4", "P4 source"), ("a.p4info.txtpb", "a P4Info")])
def test_apply_says_what_input_it_expects_instead(tasuki, file, what):
    with pytest.raises(InputError, match=f"is {what}. Give a deployment"):
        tasuki(f"apply {file}")


def test_no_help_text_gives_a_flag_a_type():
    for command in ("", "apply", "up", "node start"):
        assert "<bool>" not in CliRunner().invoke(app, [*command.split(), "--help"]).output


def test_entries_are_added_listed_modified_and_deleted(rig, tasuki, tmp_path):
    rig.deploy("app", rig.vni())
    assert "revision 1" in tasuki("entries add app step1 key=0x10 set to=5")
    tasuki("entries modify app step1 key=16 set to=6")
    tasuki("entries modify app step1 --default set to=7")
    assert "default  ->  set to=7\n  key=1001  ->  set to=1002\n  key=16  ->  set to=6" in tasuki(
        "entries list app step1"
    )
    (tmp_path / "rows.json").write_text(tasuki("entries list app step1 -o json"))
    assert "Deleted 3 entries" in tasuki(f"entries delete app -f {tmp_path / 'rows.json'}")
    assert "key (exact)" in tasuki("entries tables app")
