"""What outside tools rely on, asked in plain HTTP."""

import httpx
import pytest

from tasuki.control.http.access import LARGEST_BODY_BYTES
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.support.cluster import FABRIC, RACKS, body
from tests.support.programs import samples
from tests.support.waiting import eventually


def assert_problem(response, status):
    assert response.status_code == status, response.text
    assert response.headers["Content-Type"] == "application/problem+json"
    assert response.json()["status"] == status
    assert response.json()["detail"]


def test_a_deployment_is_created_edited_and_deleted(rig):
    http, vni = rig.http(), rig.vni()
    first = http.put("/v1/deployments/one", content=body(vni))
    second = http.put("/v1/deployments/one", content=body(vni, mark=8))
    assert (first.status_code, second.status_code) == (201, 200)
    assert (first.json()["version"], second.json()["version"]) == (1, 2)

    eventually(lambda: http.get("/v1/deployments/one").json()["live_version"] == 2)
    rig.send(vni, samples.frame(b=1), count=3)
    eventually(lambda: http.get("/v1/deployments/one").json()["drops"] == {"program": 3})
    shown = http.get("/v1/deployments/one").json()
    assert shown["tenant_mtu_bytes"] == FABRIC.mtu_bytes - shown["metadata_bytes"]
    assert shown["metadata_bytes"] == second.json()["metadata_bytes"]

    switch = http.get(f"/v1/switches/{shown['hosts'][0]}").json()
    assert switch.keys() >= {"state", "p4runtime", "device_id", "reprogram_count"}
    assert all(use["used"] <= use["limit"] for use in switch["resources"].values())
    assert switch["deployments"] == ["one"]

    assert http.delete("/v1/deployments/one").status_code == 204
    assert_problem(http.get("/v1/deployments/one"), 404)


def test_a_repeated_idempotency_key_gets_the_same_acknowledgement(rig):
    http, vni, key = rig.http(), rig.vni(), {"Idempotency-Key": "k"}
    answers = [http.put("/v1/deployments/keyed", content=body(vni), headers=key).json() for _ in range(2)]
    assert answers[0] == answers[1]
    assert_problem(http.put("/v1/deployments/keyed", content=body(vni, mark=9), headers=key), 422)
    assert rig.client.deployment("keyed").version == 1


def test_a_repeated_restore_gets_its_first_answer_although_its_source_version_has_expired(rig):
    http, vni, key = rig.http(), rig.vni(), {"Idempotency-Key": "k"}
    for _ in range(KEPT_VERSIONS):
        rig.client.apply("old", body(vni))
    answers = [http.post("/v1/deployments/old/versions/1/restore", headers=key) for _ in range(2)]
    assert [answer.json().get("version") for answer in answers] == [KEPT_VERSIONS + 1] * 2
    assert_problem(http.post("/v1/deployments/old/versions/1/restore"), 404)
    assert_problem(http.post("/v1/deployments/old/versions/99/restore", headers=key), 404)


def test_an_expired_version_is_not_restored_by_the_key_of_another_request(rig):
    http, vni = rig.http(), rig.vni()
    for _ in range(KEPT_VERSIONS):
        rig.client.apply("mixed", body(vni))
    http.put("/v1/deployments/mixed", content=body(vni, mark=9), headers={"Idempotency-Key": "put"})
    http.post("/v1/deployments/mixed/versions/2/restore", headers={"Idempotency-Key": "restore"})
    for number, key in ((1, "put"), (2, "put"), (1, "restore")):
        path = f"/v1/deployments/mixed/versions/{number}/restore"
        assert_problem(http.post(path, headers={"Idempotency-Key": key}), 422)
    assert rig.client.deployment("mixed").version == KEPT_VERSIONS + 2


def test_a_vni_can_be_taken_as_soon_as_it_is_given_up_but_not_from_a_paused_rollout(rig):
    http, vni = rig.http(), rig.vni()
    rig.deploy("first", vni)
    http.delete("/v1/deployments/first")
    assert http.put("/v1/deployments/second", content=body(vni)).status_code == 201
    rig.client.wait_until_live("second", 1)
    rig.client.pause("second")
    rig.client.apply("second", body(rig.vni()))
    assert_problem(http.put("/v1/deployments/third", content=body(vni)), 422)


def test_a_refusal_gives_reasons_is_remembered_and_changes_nothing(rig):
    http, vni = rig.http(), rig.vni()
    rig.deploy("kept", vni)
    refused = http.put("/v1/deployments/kept", content=body(vni, size=1 << 26))
    assert_problem(refused, 409)
    assert refused.json()["reasons"][0].keys() >= {"code", "needed", "available", "proven", "message"}
    assert rig.client.deployment("kept").version == 1
    assert rig.client.refusals()[-1].deployment == "kept"


@pytest.mark.parametrize(
    ("method", "path", "content", "status"),
    [
        ("GET", "/v1/nothing", None, 404),
        ("GET", "/v1/switches/nothing", None, 404),
        ("GET", f"/v1/switches/{RACKS[0]}", None, 404),
        ("GET", "/v1/endpoints/pod0-agg0", None, 404),
        ("DELETE", "/v1/maintenance/nothing", None, 404),
        ("PATCH", "/v1/deployments/x", None, 405),
        ("PUT", "/v1/deployments/x", b"{", 422),
        ("PUT", "/v1/deployments/x?base_version=3", body(10), 412),
        ("PUT", "/v1/deployments/x", body(10, deliver_to="192.0.2.1:9"), 422),
        ("PUT", "/v1/maintenance/x", b'{"switches": ["nothing"]}', 422),
        ("PUT", "/v1/maintenance/x", b'{"switches": [], "allow_drop": true}', 422),
        ("PUT", "/v1/maintenance/x", b'{"switches": ["\\ud800"]}', 422),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else None,
)
def test_every_error_is_a_problem_document(rig, method, path, content, status):
    assert_problem(rig.http().request(method, path, content=content), status)


def test_405_names_every_method_that_the_path_has(rig):
    assert rig.http().patch("/v1/deployments/x").headers["Allow"] == "DELETE, GET, PUT"


def test_a_follower_redirects_only_requests_that_have_a_token(rig):
    (follower,) = set(rig.cluster.api) - {rig.leader}
    redirect = rig.http().get(f"{follower}/v1/events?limit=1")
    assert (redirect.status_code, redirect.headers["Location"]) == (307, f"{rig.leader}/v1/events?limit=1")
    assert_problem(rig.http("wrong").get(f"{follower}/v1/events"), 401)


def test_a_drain_is_blocked_where_flows_would_lose_their_path_unless_drops_are_allowed(rig):
    http, leaves = rig.http(), list(FABRIC.endpoints[RACKS[0]].switches)
    rig.deploy("drained", rig.vni())
    assert http.put("/v1/maintenance/m", json={"switches": leaves}).status_code == 202
    blocked = eventually(lambda: (m := http.get("/v1/maintenance/m").json())["state"] == "blocked" and m)
    assert {*blocked["drained"], *(each["switch"] for each in blocked["blocked"])} == set(leaves)
    assert blocked["blocked"][0]["reasons"][0]["code"] == "no_path"

    http.put("/v1/maintenance/m", json={"switches": leaves, "allow_drops": True})
    eventually(lambda: http.get("/v1/maintenance/m").json()["state"] == "ready")
    assert http.get(f"/v1/switches/{leaves[0]}").json()["state"] == "drained"


def test_a_body_is_bounded_whether_or_not_its_length_is_declared(rig):
    large = bytes(LARGEST_BODY_BYTES + 1)
    assert_problem(rig.http().put("/v1/maintenance/x", content=large), 413)
    assert_problem(rig.http().put("/v1/maintenance/x", content=iter([large])), 413)


def test_a_caller_with_no_token_is_answered_before_sending_any_body(rig):
    with rig.connect() as connection:
        connection.sendall(b"PUT /v1/deployments/x HTTP/1.1\r\nHost: x\r\nContent-Length: 1000\r\n\r\n")
        assert connection.recv(1000).startswith(b"HTTP/1.1 401")


def test_headers_without_end_are_cut_off(rig):
    with rig.connect() as connection, pytest.raises(ConnectionError):
        connection.sendall(b"GET /healthz HTTP/1.1\r\nPadding: ")
        for _ in range(1000):
            connection.sendall(b"x" * (1 << 16))
    assert httpx.get(f"{rig.leader}/healthz", trust_env=False).is_success


@pytest.mark.parametrize(
    ("ending", "status"), [(b"\r\n\xff", 204), (b"Transfer-Encoding: chunked\r\n\r\nrubbish\r\n", 400)]
)
def test_a_request_that_ends_in_rubbish_takes_effect_only_if_its_answer_says_so(rig, ending, status):
    rig.add_tenant("acme", rig.vni())
    head = f"DELETE /v1/tenants/acme HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {rig.cluster.token}\r\n"
    with rig.connect() as connection:
        connection.sendall(head.encode() + ending)
        answered = int(connection.recv(1000).split()[1])
    rig.add_tenant("later", rig.vni())  # Changes are made in turn, so any deletion is now done.
    kept = "acme" in [tenant.name for tenant in rig.client.tenants()]
    assert (answered, kept) == (status, status == 400)
