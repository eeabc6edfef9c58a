"""What a tenant sees of its own packets, counters and quotas."""

import json
import re
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.errors import ForbiddenError, NotFoundError
from tasuki.net import frames
from tests.api.test_monitoring import samples_of
from tests.api.test_trials import DROPPED, FIREWALL, MARKED, REQUEST, last_row, sending
from tests.support import p4runtime
from tests.support.cluster import RACKS, body, running_rig
from tests.support.programs import samples
from tests.support.waiting import eventually


def test_a_tenant_captures_its_own_packets_with_their_fates_and_no_others(rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    assert rig.deploy("acme.app", vni).segments > 1
    rig.deploy("neighbour", theirs := rig.vni())
    with (
        Client(rig.cluster.api, token) as acme,
        sending(rig, vni, MARKED, DROPPED),
        sending(rig, theirs, REQUEST),
    ):
        packets = acme.capture_own("app", api.OwnCaptureRequest(duration_s=30, most_packets=40)).packets
        at_port_2 = acme.capture_own("app", api.OwnCaptureRequest(duration_s=0.5, port=2)).packets
        with pytest.raises(NotFoundError):
            acme.capture_own("neighbour", api.OwnCaptureRequest())
    assert len(packets) == 40
    seen = {
        (p.version, p.port, p.frame, p.dropped, *((c.port, bytes.fromhex(c.frame)[5:13]) for c in p.left))
        for p in packets
        if p.left or p.dropped
    }
    assert seen == {(1, 1, MARKED.hex(), None, (2, (7).to_bytes(8))), (1, 1, DROPPED.hex(), "program")}
    assert {each.frame for each in at_port_2} == {MARKED.hex()}


def test_a_capture_does_not_wait_for_another(rig):
    rig.deploy("app", vni := rig.vni())
    wanted = api.OwnCaptureRequest(duration_s=60, most_packets=1000, port=2)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(rig.client.capture_own, "app", wanted.model_copy(update={"port": None}))
        with sending(rig, vni, MARKED):
            for _ in range(3):
                second = rig.client.capture_own("app", wanted.model_copy(update={"duration_s": 0.3}))
            assert second.packets
            assert not first.done()
            assert len(first.result().packets) == 1000


def test_a_capture_does_not_say_that_packets_left_which_the_fabric_dropped(tmp_path):
    with running_rig(tmp_path / "state") as rig:
        rig.deploy("app", vni := rig.vni())
        rig.cluster.signal(signal.SIGSTOP, RACKS[1])
        with sending(rig, vni, MARKED):
            eventually(lambda: rig.client.deployment("app").drops.get("no_path"))
            packets = rig.client.capture_own(
                "app", api.OwnCaptureRequest(duration_s=30, most_packets=50)
            ).packets
        rig.cluster.signal(signal.SIGCONT, RACKS[1])
    assert not any(each.left for each in packets)
    assert "no_path" in {each.dropped for each in packets}


def test_the_audit_trail_lists_a_write_once_however_often_it_is_sent(rig):
    rig.deploy("repeated", rig.vni())
    for key, mark in (("once", 8), ("once", 8), ("once", 8), ("next", 9)):
        write = {"modify": last_row(mark)}
        rig.http().post("/v1/deployments/repeated/entries", json=write, headers={"Idempotency-Key": key})

    def listed() -> list[str]:
        events = rig.http().get("/v1/events?audited=true&kind=written&deployment=repeated").json()
        return [re.search(r'"to":(\d+)', each["message"])[1] for each in events]

    eventually(lambda: "9" in listed())
    assert sorted(listed()) == ["8", "9"]


def test_the_command_lists_flows_and_writes_plain_ethernet(rig, command, tmp_path):
    rig.deploy("wall", vni := rig.vni(), **FIREWALL)
    with sending(rig, vni, REQUEST):
        assert re.search(
            r"UDP 10.1.1.10:5000 → 10.1.2.10:53, 74 bytes +left by port 2", command("capture wall -c 50")
        )
        command(f"capture wall --port 1 -c 3 --seconds 0.5 -w {tmp_path}/in.pcap")
    written = (tmp_path / "in.pcap").read_bytes()
    assert (struct.unpack_from("!I", written, 20), written.count(REQUEST)) == ((1,), 3)
    assert "No packet entered" in command("capture wall --port 9 --seconds 0.1")
    command("capture a b --port 1", exits=2)
    command("capture wall -c 20000", exits=2)


@pytest.mark.parametrize("wrong", [{"duration_s": 0}, {"most_packets": 0}, {"port": 511}, {"node": "a"}])
def test_a_capture_that_makes_no_sense_is_bad_input(rig, wrong):
    assert rig.http().post("/v1/deployments/app/captures", json=wrong).status_code == 422


def test_any_frame_is_worded_however_short():
    whole = frames.build(None, "[2001:db8::2]:80", tcp=True)
    assert frames.in_brief(whole) == "TCP [2001:db8::1]:49152 → [2001:db8::2]:80, 106 bytes"
    assert all(
        frames.in_brief(each[:n]).endswith(f"{n} bytes") for each in (whole, REQUEST) for n in range(70)
    )


def test_an_ipv6_packet_is_traced(rig, command):
    rig.deploy("wall", rig.vni(), **FIREWALL)
    test = json.loads(command("trace wall --port 1 --dst [2001:db8::2]:80 --as-test -o json"))
    assert test["src"].startswith("[2001:db8::")
    assert "both be IPv4, or both IPv6" in command(
        "trace wall --port 1 --src 10.0.0.1:1 --dst [::2]:80", exits=1
    )


def test_direct_counters_are_listed_and_scraped_by_their_rows(rig, command):
    rig.client.wait_until_live("app", rig.client.apply("app", p4runtime.document(vni := rig.vni())).version)
    [hosts] = (each for each in rig.client.tables("app") if each.name.endswith("hosts"))
    action, parameters = next(
        (name, each) for name, each in hosts.actions.items() if name.endswith("forward")
    )
    call = {"table": hosts.name, "action_name": action, "action_params": dict.fromkeys(parameters, 2)}
    rig.client.write("app", insert=[call | {"match": {hosts.keys[0].name: key}} for key in (1, 2, 3)])
    rig.send(vni, p4runtime.frame(2), count=5)
    row = f"{hosts.keys[0].name}=00:00:00:00:00:02"
    eventually(lambda: re.search(rf"{row} +5 ", command("counters app")))

    scraper = rig.http(rig.client.add_token("scraper", api.TokenRequest(role="metrics")).token)
    scraped = samples_of(scraper.get("/v1/deployments/app/metrics").text)
    rig.client.remove_token("scraper")
    assert [each.value for each in scraped if each.labels.get("row")] == [5, 5 * len(p4runtime.frame(2))]
    assert [each.value for each in scraped if each.labels.get("table") == hosts.name] == [3, hosts.max_size]


def test_an_indexed_counter_is_scraped_by_its_index(rig):
    rig.deploy("app", vni := rig.vni())
    rig.send(vni, samples.frame(a=1), count=2)

    def counted():
        scraped = samples_of(rig.http().get("/v1/deployments/app/metrics").text)
        return [
            (s.labels["counter"], s.labels["index"], s.value)
            for s in scraped
            if s.name.endswith("packets_total")
        ]

    eventually(lambda: counted() == [("ingress.seen", "1", 2)])


def test_a_tenant_sees_the_very_quota_that_would_refuse_it(rig, command):
    token = rig.add_tenant("acme", vni := rig.vni(), most_port_pairs=7)
    rig.add_tenant("other", rig.vni())
    with Client(rig.cluster.api, token) as acme:
        acme.apply("app", body(vni))
        quotas = {each.name: each for each in acme.quotas()}
        with pytest.raises(ForbiddenError, match="may have 7 in all, and its other deployments have 4"):
            acme.apply("second", body(vni + 4))
    assert {each.tenant for each in quotas.values()} == {"acme"}
    assert (quotas["pairs of ports"].used, quotas["pairs of ports"].limit, quotas["deployments"].used) == (
        4,
        7,
        1,
    )
    assert 0 < quotas["SRAM blocks"].used < quotas["SRAM blocks"].limit
    assert 0 < quotas["share of its fullest link"].used < 0.25
    assert re.search(r"other +deployments +0 +16", command("quotas"))
