"""A copy of a request that comes late changes nothing, whatever its first answer was."""

import itertools
import signal

import pytest

from tests.support.cluster import body, running_rig

PATH = "/v1/deployments/late"
ROW = {"table": "step0", "match": {"key": 9}, "action_name": "set", "action_params": {"to": 1}}
_keys = itertools.count()


def sender(rig, method: str, path: str, **options):
    """Return what sends one more copy of a request that has an idempotency key."""
    headers = {"Idempotency-Key": f"late-{next(_keys)}", **options.pop("headers", {})}

    def send():
        with rig.http() as http:
            response = http.request(method, path, headers=headers, **options)
        return response.status_code, response.content and response.json()

    return send


def test_a_deletion_that_found_nothing_spares_a_later_deployment_even_under_the_next_leader(tmp_path):
    with running_rig(tmp_path) as rig:
        delete = sender(rig, "DELETE", PATH)
        first = delete()
        rig.deploy("late", rig.vni())
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        assert first[0] == 404 and delete() == first
        assert rig.client.deployment("late").version == 1


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Age": "1"}], ids=["by the short cut", "by its route"])
def test_a_refused_write_is_not_made_once_it_could_be(rig, headers):
    early, twice = (
        sender(rig, "POST", f"{PATH}/entries", json={"insert": [ROW]}, headers=headers) for _ in "12"
    )
    missing = early()
    rig.deploy("late", rig.vni())
    rows = rig.client.entries("late").table_entries
    rig.client.write("late", insert=[ROW])
    exists = twice()
    rig.client.write("late", delete=[ROW])
    assert (missing[0], exists[0]) == (404, 409) and (early(), twice()) == (missing, exists)
    assert rig.client.entries("late").table_entries == rows


def test_an_edit_that_was_turned_down_is_not_made_once_it_could_be(rig):
    vni = rig.vni()
    rig.deploy("other", vni)
    copies = [
        sender(rig, "PUT", PATH, content=body(rig.vni()), params={"base_version": 1}),
        sender(rig, "POST", f"{PATH}/versions/1/restore"),
        sender(rig, "POST", f"{PATH}/pause"),
        sender(rig, "PUT", PATH, content=body(rig.vni(), size=4_000_000)),
        sender(rig, "PUT", PATH, content=body(vni)),
    ]
    firsts = [send() for send in copies]
    assert [status for status, _ in firsts] == [412, 404, 404, 409, 422]
    rig.client.delete("other")
    rig.deploy("late", vni)
    assert [send() for send in copies] == firsts
    assert (rig.client.deployment("late").version, rig.client.deployment("late").state) == (1, "live")


def test_a_start_that_had_nothing_to_do_does_not_end_a_later_stop(rig):
    rig.deploy("late", rig.vni())
    start = sender(rig, "POST", "/v1/cluster/start")
    assert start()[0] == 204
    rig.client.stop_cluster()
    assert start()[0] == 204 and rig.client.cluster().stopped


def test_a_late_copy_of_a_rotation_does_not_end_the_token_that_was_answered(rig):
    rig.add_tenant("acme", rig.vni())
    rotate = sender(rig, "PUT", "/v1/tenants/acme", json={})
    first = rotate()
    assert rotate() == first
    with rig.http(first[1]["token"]) as http:
        assert http.get("/v1/caller").json()["name"] == "acme"


def test_a_refusal_uses_its_key_up_and_bad_input_does_not(rig):
    with rig.http() as http:
        bad, refused, good = {"Idempotency-Key": "bad"}, {"Idempotency-Key": "refused"}, body(rig.vni())
        assert http.put(PATH, content=b"{}", headers=bad).status_code == 422
        assert http.put(PATH, content=good, params={"base_version": 5}, headers=refused).status_code == 412
        assert "already used" in http.put(PATH, content=good, headers=refused).json()["detail"]
        assert http.put(PATH, content=good, headers=bad).status_code == 201


def test_a_probe_is_answered_afresh_whatever_its_key(rig):
    trace = sender(rig, "POST", f"{PATH}/trace", json={"port": 1, "frame": bytes(32).hex()})
    assert trace()[0] == 404
    rig.deploy("late", rig.vni())
    assert trace()[0] == 200


@pytest.mark.parametrize("path", [f"{PATH}?rows_of=1", f"{PATH}/versions/1/restore"])
def test_a_copy_of_an_edit_gets_its_acknowledgement_although_what_it_names_is_gone(rig, path):
    rig.deploy("late", vni := rig.vni())
    edit = (
        sender(rig, "POST", path) if path.endswith("restore") else sender(rig, "PUT", path, content=body(vni))
    )
    first = edit()
    rig.client.delete("late")
    assert first[0] == 200 and edit() == first


def test_a_copy_of_an_edit_gets_its_acknowledgement_although_the_tenant_has_lost_a_right(rig):
    token = rig.add_tenant("narrowed", vni := rig.vni())
    content, headers = body(vni, deliver_to="127.0.0.1:9"), {"Authorization": f"Bearer {token}"}
    edit = sender(rig, "PUT", PATH, content=content, headers=headers)
    first = edit()
    with rig.http() as http:
        assert http.patch("/v1/tenants/narrowed", json={"receivers": ["127.9.0.0/16"]}).is_success
    assert first[0] == 201 and edit() == first
    assert sender(rig, "PUT", PATH, content=content, headers=headers)()[0] == 422
