"""Each form of a file, and each fault in one, through the commands, HTTP and `tasuki place`."""

import base64
import json

import pytest
from google.protobuf import json_format
from typer.testing import CliRunner

from tasuki.cli.root import app
from tasuki.client.files import read_deployment
from tasuki.errors import InputError
from tasuki.fabric import dump_fabric, load_fabric
from tests.support import externs
from tests.support.cluster import FABRIC, RACKS, deployment
from tests.support.commands import PROGRAM, PROGRAM_FILE

ROUTE = "table_add routes show 10.0.0.0/8 => 21\n"


def run(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result


def text_of(vni, *lines):
    ports = [{"port": n + 1, "endpoint": RACKS[n], "vni": vni + n} for n in range(2)]
    return "\n".join([f"ports: {json.dumps(ports)}", *lines]) + "\n"


def values_in(rig, name):
    return sorted(
        row["action_params"]["value"] for row in rig.client.entries(name).table_entries if "match" in row
    )


@pytest.fixture
def workload(tmp_path):
    (tmp_path / "deployments").mkdir()
    (tmp_path / "fabric.json").write_bytes(dump_fabric(FABRIC))
    return tmp_path


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_files_from_windows_are_applied_and_placed(rig, workload, encoding):
    file = workload / "deployments" / "lab.yaml"
    demand = "demand: [{from: 1, to: 2, pps: 1e3, packet_bytes: 1e2}]"
    files = {
        workload / "fabric.json": json.dumps(json.loads(dump_fabric(FABRIC)), indent="\t"),
        workload / "program.json": json.dumps(json.loads(PROGRAM), indent="\t"),
        workload / "s1.txt": ROUTE,
        file: text_of(rig.vni(), "program: ../program.json", "entries: ../s1.txt", demand),
    }
    for path, text in files.items():
        path.write_text(text, encoding, newline="\r\n")
    run("apply", file, "--wait", "--state", rig.cluster.state.path)
    assert values_in(rig, "lab") == [21]
    assert json.loads(rig.client.document("lab", 1))["demand"] == [
        {"from": 1, "to": 2, "pps": 1000, "packet_bytes": 100}
    ]
    assert "nothing was sent" in run("apply", file, "--state", rig.cluster.state.path).stdout
    run("place", workload, "--out", workload / "plan", "--time-limit", 5)
    banks = [json.loads(each.read_bytes()) for each in workload.glob("plan/lab/*.entries.json")]
    assert {"value": 21} in [row["action_params"] for bank in banks for row in bank["table_entries"]]


def test_entries_are_added_from_commands_and_from_a_runtime_file_with_aliases(rig, tmp_path):
    (tmp_path / "lab.yaml").write_text(text_of(rig.vni(), f"program: {PROGRAM_FILE}"))
    (tmp_path / "s1.txt").write_text(ROUTE + "mc_mgrp_create 1\n")
    row = {
        "table": "options",
        "match": {"h.frame.kind": 1},
        "action_name": "show",
        "action_params": {"value": [-1]},
    }
    (tmp_path / "s1.json").write_text(json.dumps({"table_entries": [row | {"comment": "All ones"}]}))
    state = ("--state", rig.cluster.state.path)
    run("apply", tmp_path / "lab.yaml", "--wait", *state)
    assert (
        "multicast_group_entries are left out"
        in run("entries", "add", "lab", "-f", tmp_path / "s1.txt", *state).stderr
    )
    run("entries", "add", "lab", "-f", tmp_path / "s1.json", *state)
    assert values_in(rig, "lab") == [21, 0xFFFF]


@pytest.mark.parametrize(
    "entries",
    [
        ROUTE,
        {
            "table_entries": [
                {"table": "routes", "action_name": "show", "action_params": {"value": 21.0}, "priority": None}
            ]
        },
    ],
)
def test_http_takes_the_same_forms_and_stores_one_that_can_be_restored(rig, entries):
    keys = deployment(rig.vni(), program=json.loads(PROGRAM), entries=entries, copies=2.0)
    with rig.http() as http:
        answer = http.put("/v1/deployments/lab", content=json.dumps(keys, indent="\t").encode("utf-8-sig"))
    assert answer.status_code == 201, answer.text
    rig.client.wait_until_live("lab", rig.client.restore("lab", 1).version)
    assert values_in(rig, "lab") == [21]


@pytest.mark.parametrize(
    "content",
    [
        externs.P4INFO.SerializeToString(),
        externs.P4INFO_TEXT.encode("utf-8-sig"),
        externs.P4INFO_TEXT.encode("utf-16"),
        json_format.MessageToJson(externs.P4INFO).encode("utf-8-sig"),
    ],
    ids=["binary", "text", "utf-16", "json"],
)
def test_a_p4info_file_is_read_in_each_form(rig, tmp_path, content):
    (tmp_path / "program.json").write_bytes(externs.PROGRAM)
    (tmp_path / "info").write_bytes(content)
    (tmp_path / "lab.yaml").write_text(text_of(rig.vni(), "program: program.json", "p4info: info"))
    rig.client.apply(*read_deployment(tmp_path / "lab.yaml"))
    assert externs.read_p4info(json.loads(rig.client.document("lab", 1))["p4info"]) == externs.P4INFO


@pytest.mark.parametrize(
    ("p4info", "status"),
    [
        (json_format.MessageToDict(externs.P4INFO), 201),
        ("\N{BYTE ORDER MARK}" + externs.P4INFO_TEXT, 201),
        ("base64:" + base64.b64encode(externs.P4INFO.SerializeToString()[:-3]).decode(), 422),
    ],
    ids=["object", "marked", "cut short"],
)
def test_a_p4info_is_read_from_a_request(rig, p4info, status):
    keys = deployment(rig.vni(), program=json.loads(externs.PROGRAM), entries=None, p4info=p4info)
    with rig.http() as http:
        assert http.put("/v1/deployments/lab", json=keys).status_code == status


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("name:", "`name` in lab.yaml is empty"),
        ("name: ' '", "`name` in lab.yaml is empty"),
        ("name: [a]", "`name` in lab.yaml must be text"),
        ("copies:\N{NO-BREAK SPACE}2", r"in line 3: 'copies:\\xa02'"),
        ("ports: []", "gives the key 'ports' twice, on lines 1 and 3"),
        ("entries: {table_entries: [{table: a, table: b}]}", "gives the key 'table' twice"),
    ],
)
def test_a_file_that_would_lose_something_in_silence_is_an_error(workload, line, complaint):
    file = workload / "deployments" / "lab.yaml"
    file.write_text(text_of(1, f"program: {PROGRAM_FILE}", line))
    with pytest.raises(InputError, match=complaint):
        read_deployment(file)
    with pytest.raises(InputError, match=complaint):
        run("place", workload, "--out", workload / "plan")


@pytest.mark.parametrize("name", ["1e3", "1.10", "123", "true"])
def test_a_name_stays_as_it_is_written(tmp_path, name):
    (tmp_path / "lab.yaml").write_text(text_of(1, f"program: {PROGRAM_FILE}", f"name: {name}"))
    assert read_deployment(tmp_path / "lab.yaml")[0] == name


def test_a_yaml_mapping_may_override_what_it_merges():
    models = "models: {a: &a {stages: 1}, b: &b {<<: *a, stages: 2}, c: {<<: *b, stages: 3}}\n"
    rest = "switches: [{name: s, model: c}]\nlinks: []\nendpoints: []\n"
    rest += "mtu_bytes: 1.5e3\nmetadata_budget_bytes: 48\n"
    assert load_fabric(f"name: lab\n{models}{rest}".encode()).switches["s"].model.stages == 3


def test_no_request_may_repeat_a_key(rig):
    rig.deploy("lab", vni := rig.vni())
    whole = json.dumps(deployment(vni))
    requests = [
        ("PUT", "deployments/lab", '{"ports": [], ' + whole[1:], "ports"),
        ("POST", "deployments/lab/plan", whole.replace('{"to": 7}', '{"to": 7, "to": 8}'), "to"),
        ("POST", "deployments/lab/entries", '{"insert": [], "insert": []}', "insert"),
        ("PUT", "maintenance/night", '{"switches": ["a"], "switches": []}', "switches"),
        ("POST", "fabric/plan", '{"links": [], ' + dump_fabric(FABRIC).decode()[1:], "links"),
    ]
    with rig.http() as http:
        for method, path, body, key in requests:
            answer = http.request(method, f"/v1/{path}", content=body)
            assert (answer.status_code, f"the key '{key}' twice" in answer.text) == (422, True), answer.text


def test_another_architecture_is_refused_also_as_an_edit_that_keeps_entries(rig):
    rig.deploy("lab", vni := rig.vni())
    keys = deployment(vni, keep_entries=True)
    keys["program"]["parsers"][0]["name"] = "ingress_parser"
    with rig.http() as http:
        answer = http.put("/v1/deployments/lab", json=keys)
    assert (answer.status_code, "the PSA architecture" in answer.text) == (409, True), answer.text
