"""The API against generated requests: schemathesis's, from its own description, and damaged ones."""

import json
import resource
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

import httpx
import pytest

from tasuki import p4
from tasuki.control.http.connections import MOST_CONNECTIONS
from tests.api.fuzzing import Fuzzer
from tests.p4runtime.test_costly_requests import memory_bytes
from tests.support.cluster import body
from tests.support.programs import samples
from tests.support.strangers import connect_as_stranger, has_ended, needs_root
from tests.support.waiting import eventually

CHECKS = (
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_headers_conformance",
    "response_schema_conformance",
    "negative_data_rejection",
    "unsupported_method",
    "ignored_auth",
)


def test_damaged_requests_cause_no_failure_and_no_change(rig):
    fuzzer = Fuzzer(rig, seed=0)
    fuzzer.run(500)
    assert fuzzer.failures == []
    assert fuzzer.statuses.keys() >= {200, 400, 403, 404, 422}


def test_the_api_keeps_to_its_description(rig, tmp_path):
    """Its deployment's requests are given a real one, so that their successes are checked too."""
    rig.deploy("real", rig.vni())
    (tmp_path / "schemathesis.toml").write_text(
        '[[operations]]\ninclude-method = ["GET", "POST"]\ninclude-path-regex = "^/v1/deployments/"\n'
        'parameters = { "path.name" = "real" }\n'
    )
    command = [sys.executable, "-m", "schemathesis.cli", "run", f"{rig.leader}/openapi.json"]
    command += ["--header", f"Authorization: Bearer {rig.cluster.token}", "--checks", ",".join(CHECKS)]
    command += ["--phases", "coverage,fuzzing", "--max-examples", "5", "--seed", "0", "--no-color"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@needs_root
def test_a_strangers_idle_connections_push_out_only_each_other(rig):
    address, (_, most_files) = httpx.URL(rig.leader), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as held:
        ours = held.enter_context(rig.connect())
        for number in range(MOST_CONNECTIONS + 1):
            theirs = held.enter_context(connect_as_stranger((address.host, address.port)))
            if number == 0:
                oldest = theirs
        eventually(lambda: has_ended(oldest))
        ours.sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
        assert ours.recv(1000).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize(("user", "status"), [("a table", 409), ("the parser", 409), ("nothing", 201)])
def test_the_largest_counter_is_refused_or_left_out(rig, user, status):
    counting = p4.Count("huge", p4.Const(0))
    program = samples.running(counting) if user == "a table" else samples.running()
    steps = (p4.Extract("h"), counting) if user == "the parser" else (p4.Extract("h"),)
    program = replace(
        program,
        parser=p4.Parser("start", {"start": p4.ParserState("start", steps)}),
        arrays={"huge": p4.Array("huge", "counter", (1 << 31) - 1)},
    )
    document = body(rig.vni(), program=json.loads(p4.dump_program(program)), entries=None)
    assert rig.http().put("/v1/deployments/counting", content=document).status_code == status
    if status == 201:
        rig.client.wait_until_live("counting", 1)


def test_a_request_for_millions_of_plans_does_not_swell_the_leader(rig):
    before = memory_bytes(rig, "VmHWM")
    answer = rig.http().post(
        "/v1/plans", content=b'{"deployments": [' + b"1," * 15_000_000 + b"1]}", timeout=120
    )
    assert answer.status_code == 422
    assert memory_bytes(rig, "VmHWM") - before < 300 << 20
