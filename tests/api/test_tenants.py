"""A tenant sees and changes what is its own, and learns nothing of the rest."""

import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from tasuki import api, p4
from tasuki.client import Client
from tasuki.control.http.queues import MOST_UNDER_WAY
from tasuki.errors import ConflictError
from tests.support.cluster import DEPTH, FABRIC, RACKS, body, deployment, entries
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.programs import samples
from tests.support.strangers import as_stranger, needs_root
from tests.support.waiting import eventually

TENANTS_MAY = re.compile(
    r"/v1/(deployments|deleted|quotas|plans|endpoints|events|rollouts|drops|refusals|caller|tokens)|/metrics|/healthz|/readyz"
)


def operations(rig):
    paths = rig.http().get("/openapi.json").json()["paths"]
    return [(method.upper(), path) for path, methods in paths.items() for method in methods]


def test_no_request_but_the_health_checks_is_answered_without_a_token(rig):
    for token in ("wrong", "tenant-wrong"):
        http = rig.http(token)
        answered = {path for method, path in operations(rig) if http.request(method, path).status_code != 401}
        assert answered == {"/healthz", "/readyz"}


def test_a_tenant_is_forbidden_every_route_that_is_not_open_to_tenants(rig):
    http = rig.http(rig.add_tenant("acme", rig.vni()))
    for method, path in operations(rig):
        assert (http.request(method, path).status_code == 403) != bool(TENANTS_MAY.match(path)), path


def test_no_answer_to_one_tenant_mentions_another(rig):
    ours, theirs = rig.vni(), rig.vni()
    acme, secret = rig.http(rig.add_tenant("acme", ours)), rig.http(rig.add_tenant("secret", theirs))
    assert secret.put(
        "/v1/deployments/app", content=body(theirs), headers={"Idempotency-Key": "k"}
    ).is_success
    assert secret.put("/v1/deployments/app", content=body(theirs, size=1 << 26)).status_code == 409
    rig.client.wait_until_live("secret.app", 1)
    rig.send(theirs, samples.frame(b=1))
    eventually(lambda: rig.client.deployment("secret.app").drops)

    planned = acme.post("/v1/deployments/app/plan", content=body(ours))
    created = acme.put("/v1/deployments/app", content=body(ours), headers={"Idempotency-Key": "k"})
    assert (planned.status_code, created.status_code) == (200, 201)
    reads = [acme.get(path.replace("{name}", "app")) for method, path in operations(rig) if method == "GET"]
    assert not [answer.url for answer in [planned, *reads] if "secret" in answer.text]
    assert [each["name"] for each in acme.get("/v1/deployments").json()] == ["acme.app"]
    assert [each.name for each in rig.client.deployments()] == ["acme.app", "secret.app"]


def test_another_tenants_deployment_looks_like_a_deployment_that_does_not_exist(rig):
    rig.add_tenant("other", theirs := rig.vni())
    rig.deploy("other.app", theirs)
    acme = rig.http(rig.add_tenant("acme", rig.vni()))
    for method, path in operations(rig):
        if path.startswith("/v1/deployments/{name}"):
            real, unreal = (
                acme.request(method, path.format(name=name, number=1), content=body(theirs))
                for name in ("other.app", "other.nil")
            )
            assert not real.is_success
            assert real.text.replace("other.app", "other.nil") == unreal.text
    assert rig.client.deployment("other.app").state == "live"


def test_a_tenants_ports_must_be_at_its_own_endpoints_with_its_own_vnis(rig):
    vni = rig.vni()
    acme = rig.http(rig.add_tenant("acme", vni, endpoints=[RACKS[0]]))
    assert RACKS[1] in acme.put("/v1/deployments/app", content=body(vni)).json()["detail"]
    assert acme.get(f"/v1/endpoints/{RACKS[1]}").status_code == 404
    acme = rig.http(rig.add_tenant("acme", vni))
    assert acme.put("/v1/deployments/app", content=body(vni + 9)).status_code == 403
    with pytest.raises(ConflictError, match="belong to acme"):
        rig.add_tenant("other", vni + 5)


def test_a_token_ends_with_its_replacement_or_its_tenant(rig):
    vni = rig.vni()
    old, new = rig.http(rig.add_tenant("acme", vni)), rig.http(rig.add_tenant("acme", vni))
    assert (old.get("/v1/caller").status_code, new.get("/v1/caller").status_code) == (401, 200)
    rig.client.remove_tenant("acme")
    assert new.get("/v1/caller").status_code == 401


def test_a_token_that_ends_in_the_middle_of_a_request_changes_nothing(rig):
    token, content = rig.add_tenant("acme", vni := rig.vni()), body(vni)
    head = f"PUT /v1/deployments/x HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    with rig.connect() as connection:
        connection.sendall(f"{head}Expect: 100-continue\r\nContent-Length: {len(content)}\r\n\r\n".encode())
        assert connection.recv(1000).startswith(b"HTTP/1.1 100")
        rig.client.remove_tenant("acme")
        connection.sendall(content)
        assert connection.recv(1000).startswith(b"HTTP/1.1 401")


def test_a_new_tenant_inherits_nothing_from_an_old_one_of_its_name(rig):
    vni, key = rig.vni(), {"Idempotency-Key": "k"}
    assert (
        rig.http(rig.add_tenant("acme", vni))
        .put("/v1/deployments/a", content=body(vni), headers=key)
        .is_success
    )
    with pytest.raises(ConflictError, match="still has deployments"):
        rig.client.remove_tenant("acme")
    rig.clear()
    heir = rig.http(rig.add_tenant("acme", vni := rig.vni()))
    assert heir.get("/v1/events").json() == []
    assert heir.put("/v1/deployments/a", content=body(vni), headers=key).status_code == 201


def test_deployments_are_bounded_even_if_submitted_side_by_side(rig):
    vni = rig.vni()
    acme = rig.http(rig.add_tenant("acme", vni, most_deployments=1))
    with ThreadPoolExecutor() as pool:
        answers = pool.map(lambda i: acme.put(f"/v1/deployments/app{i}", content=body(vni + 2 * i)), range(3))
    assert sorted(answer.status_code for answer in answers) == [201, 429, 429]


def test_a_plan_meets_the_quota_of_deployments_as_the_request_would(rig):
    vni = rig.vni()
    acme = rig.http(rig.add_tenant("acme", vni, most_deployments=1))
    assert acme.put("/v1/deployments/first", content=body(vni)).status_code == 201
    assert acme.post("/v1/deployments/first/plan", content=body(vni)).status_code == 200
    assert acme.post("/v1/deployments/second/plan", content=body(vni + 2)).status_code == 429


def test_a_repeated_key_gets_its_answer_although_the_request_would_now_be_turned_down(rig):
    vni, key = rig.vni(), {"Idempotency-Key": "k"}
    acme = rig.http(rig.add_tenant("acme", vni, most_deployments=1))
    first = acme.put("/v1/deployments/a", content=body(vni), headers=key).json()
    acme.delete("/v1/deployments/a")
    assert acme.put("/v1/deployments/b", content=body(vni + 2)).status_code == 201
    assert acme.put("/v1/deployments/a", content=body(vni), headers=key).json() == first
    narrowed = rig.http(rig.add_tenant("acme", rig.vni(), most_deployments=2))
    assert narrowed.put("/v1/deployments/a", content=body(vni), headers=key).json() == first
    assert narrowed.put("/v1/deployments/a", content=body(vni)).status_code == 403


def test_a_tenant_that_holds_its_requests_open_starves_only_itself(rig):
    token, other = rig.add_tenant("acme", rig.vni()), rig.add_tenant("other", rig.vni())
    acme = rig.http(token)
    stalled = f"PUT /v1/deployments/x HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    stalled += "Content-Length: 9\r\n\r\n"
    with ExitStack() as held:
        for _ in range(MOST_UNDER_WAY + 2):
            held.enter_context(rig.connect()).sendall(stalled.encode())
        eventually(lambda: acme.get("/v1/caller").status_code == 429)
        assert rig.http(other).get("/v1/caller").is_success
    eventually(lambda: acme.get("/v1/caller").is_success)


@needs_root
@known_issue("A datagram does not say which user has sent it.")
def test_another_user_of_the_machine_cannot_send_on_a_tenants_port(rig):
    rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    host, port = rig.client.endpoint(RACKS[0]).vxlan.split(":")
    with as_stranger():
        sender = socket.socket(type=socket.SOCK_DGRAM)

    def drops():
        return sum(drop.packets for drop in rig.client.drops())

    with sender:
        before = drops()
        sender.sendto(b"\x08\0\0\0" + vni.to_bytes(3) + b"\0" + samples.frame(), (host, int(port)))
        eventually(lambda: drops() > before or rig.client.deployment("acme.app").entered)
    expect_once_mended(not rig.client.deployment("acme.app").entered)


def test_senders_hold_for_what_is_already_deployed_and_can_be_lifted(rig):
    rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)

    def turned_away():
        rig.send(vni, samples.frame())
        return sum(drop.packets for drop in rig.client.drops() if drop.reason == "malformed")

    def entered():
        rig.send(vni, samples.frame())
        return rig.client.deployment("acme.app").entered

    before = turned_away()
    rig.add_tenant("acme", vni, senders=["127.0.0.2/32"])
    eventually(lambda: turned_away() > before)
    before = entered()
    rig.add_tenant("acme", vni, senders=["127.0.0.0/8"])
    eventually(lambda: entered() > before)


def test_no_change_of_tenants_puts_a_port_under_other_senders_than_its_tenants(rig):
    vni, other, operator = rig.vni(), rig.vni(), rig.http()
    rig.add_tenant("acme", vni, senders=["127.0.0.2/32"])
    rig.deploy("acme.app", vni)

    def change(name, method="PATCH", *, at=None, **rights):
        vnis = {"vnis": [{"first": at, "last": at + 1}]} if at else {}
        return operator.request(method, f"/v1/tenants/{name}", json=vnis | rights).status_code

    assert change("acme", at=other) == 412
    assert change("acme", "PUT", senders=["127.0.0.3/32"]) == 200
    assert change("acme", at=other, senders=None) == 200
    assert change("acme", senders=["127.0.0.2/32"]) == 412
    assert change("beta", "PUT", at=vni, senders=["127.0.0.9/32"]) == 412
    assert change("beta", "PUT", at=vni) == 200
    rig.client.delete("acme.app")
    assert change("beta", senders=["127.0.0.9/32"]) == 200


def test_a_tenant_delivers_only_to_its_receivers(rig):
    acme = rig.http(rig.add_tenant("acme", vni := rig.vni(), receivers=["127.0.0.3/32"]))
    for address, status in [("127.0.0.1:9", 422), ("127.0.0.3:9", 200)]:
        assert (
            acme.post("/v1/deployments/a/plan", content=body(vni, deliver_to=address)).status_code == status
        )


def test_no_tenant_may_deliver_packets_to_the_fabrics_own_addresses(rig):
    acme = rig.http(rig.add_tenant("acme", vni := rig.vni(), receivers=["0.0.0.0/0", "::/0"]))
    port = rig.client.endpoint(RACKS[1]).vxlan.partition(":")[2]
    for host in ("127.0.0.1", "0.0.0.0", "[::ffff:127.0.0.1]"):
        answer = acme.put("/v1/deployments/a", content=body(vni, deliver_to=f"{host}:{port}"))
        assert (answer.status_code, "own ports" in answer.text) == (422, True)


@pytest.mark.parametrize(
    "bomb",
    [
        lambda: b'{"program":{},"ports":[],"demand":[' + b"{}," * (8 << 20) + b"{}]}",
        lambda: b"{" + b"".join(b'"%x":0,' % key for key in range(2 << 20)) + b'"program":{}}',
    ],
    ids=["many rows", "many keys"],
)
def test_a_document_that_swells_when_parsed_does_not_swell_the_leader(rig, bomb):
    acme, leader, document = rig.http(rig.add_tenant("acme", rig.vni())), rig.client.cluster().leader, bomb()
    pid = next(each.pid for each in rig.cluster.state.read_info().processes if each.name == leader)

    def peak_bytes():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10

    Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets the peak
    before = peak_bytes()
    assert acme.post("/v1/deployments/a/plan", content=document).status_code == 422
    assert peak_bytes() - before < 6 * len(document)


def test_a_burst_of_a_thousand_requests_is_served_in_turn(rig):
    request = (
        f"GET /v1/caller HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {rig.add_tenant('acme', rig.vni())}"
    )
    address = rig.connect().getpeername()
    with ExitStack() as held:
        connections = [held.enter_context(socket.create_connection(address, 60)) for _ in range(1000)]
        for connection in connections:
            connection.sendall(f"{request}\r\n\r\n".encode())
        assert {connection.recv(12) for connection in connections} == {b"HTTP/1.1 200"}


def demanding(vni, mbps):
    return body(vni, demand=[{"from": 1, "to": 2, "pps": mbps * 125, "packet_bytes": 996}])


def test_a_tenant_reserves_only_its_share_of_links_and_the_operator_has_no_limit(rig):
    vni, link_mbps = rig.vni(), max(FABRIC.capacity_mbps.values())
    acme = rig.http(rig.add_tenant("acme", vni, link_share=0.1))
    assert acme.put("/v1/deployments/a", content=demanding(vni, 0.15 * link_mbps)).status_code == 201
    for send, path in ((acme.put, "b"), (acme.post, "b/plan")):
        over = send(f"/v1/deployments/{path}", content=demanding(vni + 2, 0.5 * link_mbps))
        assert (over.status_code, "may reserve 10% of a link" in over.json()["detail"]) == (403, True)
    rig.client.apply("acme.b", demanding(vni + 2, 0.5 * link_mbps))


@pytest.mark.parametrize("right", ["most_port_pairs", "room_share"])
def test_a_lowered_quota_stops_growth_but_not_an_edit_of_what_is_there(rig, right):
    acme = rig.http(rig.add_tenant("acme", vni := rig.vni()))
    assert acme.put("/v1/deployments/a", content=body(vni)).status_code == 201
    rig.client.change_tenant("acme", api.TenantRequest(**{right: 0}))
    assert acme.put("/v1/deployments/a", content=body(vni, mark=8)).status_code == 200
    over = acme.put("/v1/deployments/b", content=body(vni + 2))
    assert (over.status_code, right in over.json()["detail"]) == (403, True)


def test_the_default_quotas_admit_sixteen_small_deployments(rig):
    token = rig.client.put_tenant(
        "acme", api.TenantRequest(vnis=[api.VniRange(first=90_000, last=90_099)])
    ).token
    for number in range(16):
        rig.http(token).put(
            f"/v1/deployments/d{number}", content=body(90_000 + 2 * number)
        ).raise_for_status()


@pytest.mark.parametrize("right", ["link_share", "most_port_pairs", "room_share"])
def test_a_version_that_a_pause_keeps_serving_still_counts(rig, right):
    vni, link_mbps = rig.vni(), max(FABRIC.capacity_mbps.values())
    large = json.loads(demanding(vni, 0.3 * link_mbps))
    large["ports"].append({"port": 3, "endpoint": RACKS[2], "vni": vni + 2})
    small = deployment(vni, demand=[], program=json.loads(p4.dump_program(samples.running())), entries=None)
    acme = rig.http(rig.add_tenant("acme", vni))
    acme.put("/v1/deployments/a", json=large).raise_for_status()
    rig.client.wait_until_live("acme.a", 1)
    acme.post("/v1/deployments/a/pause").raise_for_status()
    acme.put("/v1/deployments/a", json=small | {"accept_loss": True}).raise_for_status()

    model = next(iter(FABRIC.switches.values())).model
    slots = len(FABRIC.switches) * model.stages * model.tables_per_stage
    room_for_one = {"link_share": 0.1, "most_port_pairs": 9, "room_share": 3.2 * (DEPTH + 1) / slots}
    rig.client.change_tenant("acme", api.TenantRequest(**{right: room_for_one[right]}))
    over = acme.put("/v1/deployments/b", content=demanding(vni + 4, 0.3 * link_mbps))
    assert (over.status_code, right in over.text) == (403, True)


def test_a_tenant_that_is_added_again_inherits_no_receipt_of_a_write(rig):
    for _ in range(2):
        token = rig.add_tenant("acme", vni := rig.vni())
        rig.deploy("acme.app", vni)
        with Client([rig.leader], token) as tenant:
            for _ in range(2):
                tenant.write("app", modify=entries(8)["table_entries"][-1:], idempotency_key="first")
            assert tenant.entries("app").revision == 1
        rig.client.delete("acme.app")
        eventually(lambda: not rig.client.deployments())
        rig.client.remove_tenant("acme")
