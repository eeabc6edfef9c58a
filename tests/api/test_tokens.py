"""Named tokens: what each may do, what it is called in the audit trail, and when it ends."""

import json
import re
from contextlib import ExitStack

import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.control.http.queues import MOST_UNDER_WAY
from tasuki.control.tenants.auditing import MOST_LISTED_DOCUMENTS
from tasuki.errors import ForbiddenError, QuotaError
from tasuki.rollout import State
from tasuki.rollout.model.records import NamedToken
from tasuki.rollout.operations.reverting import keep_tokens_ended
from tests.api.test_entries import row
from tests.support.cluster import body
from tests.support.waiting import eventually


@pytest.fixture
def acme(rig):
    """A tenant's client, whose VNIs begin at `rig.next_vni`."""
    with Client(rig.cluster.api, rig.add_tenant("acme", rig.vni(), most_deployments=1)) as client:
        yield client
    for each in rig.client.tokens():
        owner, _, name = each.name.partition("/")
        rig.client.remove_token(name, tenant=owner)


def made(client, name, **wanted):
    return client.add_token(name, api.TokenRequest(**wanted)).token


def status_for(rig, token):
    return rig.http(token).get("/v1/caller").status_code


def test_a_named_token_has_its_owners_rights_and_its_own_name(rig, acme):
    vni = rig.next_vni
    with Client(rig.cluster.api, made(acme, "ci")) as ci:
        ci.wait_until_live("shop", ci.apply("shop", body(vni)).version)
        ci.write("shop", insert=[row("step0", 5, 6)])
        with pytest.raises(QuotaError):
            ci.apply("second", body(vni + 4))
        with pytest.raises(ForbiddenError):
            ci.apply("shop", body(vni + 100))
        for forbidden in (ci.switches, lambda: made(ci, "more"), lambda: ci.remove_token("ci")):
            with pytest.raises(ForbiddenError):
                forbidden()
    assert acme.versions("shop")[0].author == "acme/ci"
    trail = [(each.author, each.kind) for each in acme.events(audited=True)]
    assert trail == [("acme", "token_added"), ("acme/ci", "acknowledged"), ("acme/ci", "written")]


def test_the_audit_trail_has_the_rows_of_the_first_writes_of_a_minute(app):
    for key in range(2, 10):
        app.client.write("app", insert=[row("step0", key, 6)])

    def listed():
        return [
            e.message for e in app.client.events(deployment="app", kinds=["written"]) if not e.is_of_deleted
        ]

    eventually(lambda: len(listed()) == MOST_LISTED_DOCUMENTS)
    assert listed()[1] == 'app gets a write to insert step0 {"key":3} set {"to":6}.'
    assert listed()[-1].endswith("Any more within a minute are not listed.")


def test_a_reader_is_refused_on_every_route_that_can_change_anything(rig, acme):
    rig.deploy("app", vni := rig.vni())
    reader, scraper = (rig.http(made(rig.client, role, role=role)) for role in ("read", "metrics"))
    open_to = {reader: set(), scraper: set()}
    for template, methods in reader.get("/openapi.json").json()["paths"].items():
        path = re.sub(r"{\w+}", "app", template.replace("{number}", "1"))
        for method in methods.keys() if template.startswith("/v1") else ():
            for http, found in open_to.items():
                if http.request(method, path, content=b"{}").status_code != 403:
                    found.add((method, template.rpartition("/")[2]))
    assert open_to[scraper] == {("get", "caller"), ("get", "metrics")}
    dry = {"plan", "plans", "explanation", "trace", "drop-samples", "captures", "sign-in-code"}
    assert {each for each in open_to[reader] if each[0] != "get"} == {("post", each) for each in dry}
    assert reader.post("/v1/deployments/app/plan", content=body(vni, mark=8)).json()["version"] == 2
    assert (
        reader.post("/v1/deployments/app/entries", json={"insert": [row("step0", 5, 6)]}).status_code == 403
    )


def test_a_token_ends_when_it_expires_is_removed_or_its_owners_is_replaced(rig, acme):
    brief, removed, lasting = (
        made(acme, "brief", lifetime_s=0.5),
        made(acme, "removed"),
        made(acme, "lasting"),
    )
    code = rig.http(removed).post("/v1/caller/sign-in-code").json()["code"]
    session = rig.http(code).post("/session").json()
    assert rig.http(session).get("/v1/caller").json()["name"] == "acme/removed"
    acme.remove_token("removed")
    assert status_for(rig, removed) == status_for(rig, session) == 401
    eventually(lambda: status_for(rig, brief) == 401)
    assert [each.name for each in acme.tokens()] == ["acme/lasting"]
    assert status_for(rig, made(acme, "removed")) == status_for(rig, lasting) == 200
    assert status_for(rig, removed) == status_for(rig, lasting[:-2]) == 401
    rig.client.rotate_token("acme")
    assert (status_for(rig, lasting), rig.client.tokens()) == (401, [])


def test_a_repeat_gets_the_same_token_and_brings_no_ended_one_back(rig, acme):
    def put():
        return rig.http(acme.token).put("/v1/tokens/ci", json={}, headers={"Idempotency-Key": "once"})

    first = put().json()
    assert put().json() == first
    assert rig.http(acme.token).put("/v1/tokens/ci", json={}).status_code == 412
    acme.remove_token("ci")
    assert (put().status_code, status_for(rig, first["token"])) == (412, 401)


def test_a_tenant_neither_sees_nor_touches_the_tokens_of_others(rig, acme):
    made(rig.client, "own")
    http = rig.http(acme.token)
    assert acme.tokens() == acme.events() == []
    assert http.put("/v1/tokens/own?tenant=operator", json={}).status_code == 403
    assert http.delete("/v1/tokens/own?tenant=operator").status_code == 403
    assert http.delete("/v1/tokens/own").status_code == 404


@pytest.mark.parametrize(
    ("path", "wanted", "status"),
    [
        ("a.b", {}, 422),
        ("ci?tenant=acme/x", {}, 422),
        ("ci?tenant=nobody", {}, 404),
        ("ci", {"role": "admin"}, 422),
        ("ci", {"lifetime_s": 0}, 422),
        ("ci", {"read_only": True}, 422),
    ],
)
def test_bad_input_makes_no_token(rig, acme, path, wanted, status):
    assert rig.http().put(f"/v1/tokens/{path}", json=wanted).status_code == status
    assert rig.client.tokens() == []


@pytest.mark.parametrize(("role", "status_of_a_change"), [("read", 404), ("write", 429)])
def test_no_reader_holds_up_a_change_and_no_token_its_own_removal(rig, acme, role, status_of_a_change):
    token, owner = made(acme, "busy", role=role), rig.http(acme.token)
    stalled = f"POST /v1/deployments/x/plan HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    with ExitStack() as held, rig.http(token) as busy:
        for _ in range(MOST_UNDER_WAY + 2):
            held.enter_context(rig.connect()).sendall(f"{stalled}Content-Length: 9\r\n\r\n".encode())
        eventually(lambda: busy.get("/v1/caller").status_code == 429)
        assert owner.delete("/v1/deployments/none").status_code == status_of_a_change
        assert owner.delete("/v1/tokens/busy").status_code == 204


def test_a_key_that_removed_one_token_is_not_taken_for_anothers_removal(rig, acme):
    made(acme, "ci")
    token, headers = made(rig.client, "ci"), {"Idempotency-Key": "removal"}
    assert rig.http().delete("/v1/tokens/ci?tenant=acme", headers=headers).status_code == 204
    assert rig.http().delete("/v1/tokens/ci?tenant=operator", headers=headers).status_code == 422
    assert status_for(rig, token) == 200


@pytest.mark.parametrize("knows", [True, False])
def test_a_restore_brings_no_removed_token_back(knows):
    backup = State()
    backup.named_tokens["operator/ci"] = NamedToken("a", "b", "write", "operator", 0.0)
    keep_tokens_ended(backup, State(), knows_what_followed=knows, are_vouched_for=False, now_s=1.0)
    assert not backup.named_tokens


def test_the_commands_make_list_and_end_a_tenants_token(rig, acme, command):
    token = json.loads(command("token add acme/support --role read --expires 8h -o json"))
    assert token["expires_s"] - token["created_s"] == pytest.approx(8 * 3600)
    assert re.search("acme/support +read +operator", command("token list"))
    assert "Tenant acme" in command(f"status --token {token['token']}")
    command("token add ci --expires soon", exits=2)
    command("token remove acme/support")
    assert "no named tokens" in command("token list")


def test_prometheus_gets_a_token_for_the_metrics_of_every_orchestrator(rig, acme, command, tmp_path):
    command(f"prometheus {tmp_path}")
    first = (tmp_path / "token").read_text()
    for url in rig.cluster.api:
        assert "tasuki_leader" in rig.http(first).get(f"{url}/metrics?local=true").text
    assert rig.http(first).get("/v1/deployments").status_code == 403
    command(f"prometheus {tmp_path}")
    for url in rig.cluster.api:
        assert not rig.http(first).get(f"{url}/metrics?local=true").is_success
        assert "tasuki_leader" not in rig.http(made(acme, url[-5:])).get(f"{url}/metrics?local=true").text
