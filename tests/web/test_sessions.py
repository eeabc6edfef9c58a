"""What the page holds in place of a token can only read, and ends when a stranger could be sent it."""

import signal

import httpx

from tasuki.rollout.model.sign_outs import MOST_LISTED, SignOuts
from tests.cluster.test_up import tasuki
from tests.support.cluster import body, running_rig


def redeem(rig, code):
    with rig.http(code) as http:
        return http.post("/session")


def new_code(rig, token=None):
    with rig.http(token) as http:
        return http.post("/v1/caller/sign-in-code").json()["code"]


def caller_of(rig, session):
    with rig.http(session) as http:
        return http.get("/v1/caller").json().get("name")


def test_a_session_reads_as_its_caller_and_changes_nothing(rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("app", rig.vni())
    session = redeem(rig, new_code(rig, token)).json()
    assert caller_of(rig, session) == "acme"
    assert caller_of(rig, session.replace("acme", "operator")) is None
    with rig.http(session) as http:
        assert http.get("/v1/deployments").json() == []
        assert http.get("/v1/tenants").status_code == 403
        assert http.put("/v1/deployments/app", content=body(vni)).status_code == 403
    with rig.http(redeem(rig, new_code(rig)).json()) as http:
        for path, methods in http.get("/openapi.json").json()["paths"].items():
            for method in methods.keys() - {"get"}:
                is_a_trace = path == "/v1/deployments/{name}/trace"
                assert (http.request(method, path, json={}).status_code == 403) != is_a_trace, path


def test_a_session_and_an_unused_code_end_with_their_token(rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    session, code = redeem(rig, new_code(rig, token)).json(), new_code(rig, token)
    rig.add_tenant("acme", vni)
    assert caller_of(rig, session) is None
    assert caller_of(rig, redeem(rig, code).json()) is None


def test_a_tenants_codes_push_out_only_its_own(rig):
    token, operators = rig.add_tenant("acme", rig.vni()), new_code(rig)
    codes = [new_code(rig, token) for _ in range(20)]
    assert [redeem(rig, each).status_code for each in (operators, codes[0], codes[-1])] == [200, 401, 200]


def test_a_session_and_a_code_end_when_the_cluster_stops(tmp_path):
    with running_rig(tmp_path) as rig:
        link = httpx.URL(tasuki("page", "--state", tmp_path).stdout.strip())
        session, unused = redeem(rig, link.fragment.removeprefix("code=")).json(), new_code(rig)
        assert caller_of(rig, session) == "operator"
    with running_rig(tmp_path) as rig:
        assert caller_of(rig, session) is None
        assert redeem(rig, unused).status_code == 401


def test_signing_out_ends_that_session_alone_and_for_every_leader(tmp_path):
    with running_rig(tmp_path) as rig:
        ended, other = (redeem(rig, new_code(rig)).json() for _ in range(2))
        with rig.http(ended) as http:
            assert [http.delete("/session").status_code for _ in range(2)] == [204, 204]
        assert (caller_of(rig, ended), caller_of(rig, other)) == (None, "operator")
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        rig.client.deployments()
        assert (caller_of(rig, ended), caller_of(rig, other)) == (None, "operator")


def test_no_session_comes_back_when_the_list_of_sign_outs_is_cut_short():
    sessions, ended = [(serial // 2, str(serial)) for serial in range(3 * MOST_LISTED)], SignOuts()
    for each in sessions:
        ended = ended.joined(SignOuts((each,)))
    assert len(ended.listed) == MOST_LISTED
    assert all(map(ended.has_ended, sessions))
    assert not ended.has_ended((2 * MOST_LISTED, "new"))
