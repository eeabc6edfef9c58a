"""The API against generated requests: schemathesis's, from its own description, and damaged ones."""

import subprocess
import sys

from tests.api.fuzzing import Fuzzer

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
