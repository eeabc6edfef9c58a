"""On a running cluster, each role's primary gets every packet-in and digest, or the status counts it."""

import itertools
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from finsy.proto import p4r

from tasuki import api
from tasuki.forwarding.controller_queue import ROOM_BYTES
from tasuki.forwarding.cpu_port import UNREAD
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S
from tests.p4runtime.test_externs import SECOND_NS, findings, members_of, turning_on, with_hosts_of
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_packets import TO_CONTROLLER
from tests.p4runtime.test_side_by_side import bid_for_role
from tests.support import externs
from tests.support.cluster import FABRIC, RACKS, running_rig
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.network import datagram
from tests.support.p4runtime import DELETE, INSERT, Controller, connected, entity, frame
from tests.support.store import stored_state
from tests.support.waiting import eventually

STRANGERS = {"digest_entries": [{"digest": "stranger_t"}]}


@pytest.fixture
def own_cluster(tmp_path):
    """Deploys on a cluster whose processes a test may kill."""
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        yield lambda **keys: deployed(rig, stack, **keys)


def status_of(switch):
    return switch.rig.client.deployment(switch.name)


def relayed(switch, state, role: str):
    """Returns a role's primary behind a `tasuki connect` of its own, and that process."""
    relays = []
    address = switch.stack.enter_context(connected(state, switch.name, on_started=relays.append))
    switch.stack.callback(relays[0].send_signal, signal.SIGCONT)
    controller = switch.stack.enter_context(Controller(address, status=switch.status))
    controller.send(arbitration={"device_id": 1, "role": {"name": role}, "election_id": {"low": 1}})
    assert controller.receive().arbitration.status.code == 0
    return controller, relays[0]


def marks_heard(controller, count: int) -> list[int]:
    marks = []
    while len(marks) < count:
        if (response := controller.receive()).HasField("packet"):
            marks.append(int.from_bytes(response.packet.payload[14:16]))
    return marks


def addresses_heard(controller, last: int) -> list[int]:
    addresses = []
    while last not in addresses:
        addresses += [int.from_bytes(each[0]) for each in members_of(controller.receive().digest)]
    return addresses


def rack_of(switch) -> tuple[str, int]:
    host, port = switch.rig.client.endpoint(RACKS[0]).vxlan.split(":")
    return host, int(port)


def send_steadily(switch, frames, pps: int) -> None:
    rack = rack_of(switch)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for each in frames:
            sender.sendto(datagram(switch.vni, each), rack)
            time.sleep(1 / pps)


@pytest.mark.parametrize("kind", ["packet-ins", "digests"])
def test_a_role_that_is_back_long_after_another_misses_nothing(own_cluster, tmp_path, kind):
    switch = own_cluster(entries=STRANGERS, **externs.KEYS) if kind == "digests" else own_cluster()
    (early, _), (late, its_relay) = (relayed(switch, tmp_path, role) for role in ("early", "late"))
    if kind == "packet-ins":
        with switch.primary() as writer:
            writer.write((INSERT, TO_CONTROLLER))
    its_relay.send_signal(signal.SIGSTOP)
    switch.rig.cluster.signal(signal.SIGKILL, switch.rig.client.cluster().leader)
    marks = list(range(1, 21))  # The late role's first message shows whether it has missed any.
    send_steadily(switch, [externs.frame(n) if kind == "digests" else frame(9, mark=n) for n in marks], 100)
    heard = addresses_heard if kind == "digests" else marks_heard
    assert heard(early, 20) == marks
    time.sleep(6)
    its_relay.send_signal(signal.SIGCONT)
    send_steadily(switch, [externs.frame(21) if kind == "digests" else frame(9, mark=21)], 100)
    assert heard(late, 1) == [1] and heard(late, 21 if kind == "digests" else 20) == [*marks[1:], 21]
    assert not status_of(switch).lost_digests


def test_two_roles_get_each_packet_in_once_while_leaders_are_killed_and_paused(own_cluster, tmp_path):
    switch, marks, count = own_cluster(), range(3000, 11_000), 8000  # The program changes 1000 and 2000.
    controllers = [relayed(switch, tmp_path, role)[0] for role in ("", "other")]
    controllers[0].election_id.low = 1
    assert controllers[0].write((INSERT, TO_CONTROLLER)) == ["OK"]
    cluster, client = switch.rig.cluster, switch.rig.client
    with ThreadPoolExecutor() as pool, controllers[0], controllers[1]:
        hearing = [pool.submit(marks_heard, each, count) for each in controllers]
        sending = pool.submit(send_steadily, switch, (frame(9, mark=n) for n in marks), 500)
        time.sleep(2)
        cluster.signal(signal.SIGKILL, client.cluster().leader)
        time.sleep(5)
        cluster.signal(signal.SIGSTOP, paused := client.cluster().leader)
        time.sleep(6)
        cluster.signal(signal.SIGCONT, paused)
        sending.result()
        assert [each.result(60) for each in hearing] == [list(marks)] * 2
    eventually(lambda: (status_of(switch).delivered, status_of(switch).queued_packet_ins) == (count, 0))
    assert not status_of(switch).drops


def test_a_role_keeps_its_packet_ins_when_its_relay_is_killed(own_cluster, tmp_path):
    switch = own_cluster()
    controller, relay = relayed(switch, tmp_path, "")
    controller.election_id.low = 1
    controller.write((INSERT, TO_CONTROLLER))
    relay.kill()
    relay.wait()
    time.sleep(1)  # The leader has seen its connection end by now.
    send_steadily(switch, [frame(9, mark=mark) for mark in range(5)], 100)
    eventually(lambda: status_of(switch).queued_packet_ins == 5)
    time.sleep(2)
    assert marks_heard(switch.primary(), 5) == list(range(5))


def test_no_messages_are_kept_for_a_role_that_has_left(switch):
    controller = switch.primary()
    controller.write((INSERT, TO_CONTROLLER))
    for visitor in range(20):
        bid_for_role(switch, f"visitor {visitor}").close()
    time.sleep(1)  # The endpoint has heard of that by now.
    switch.send(frame(9), 5)
    assert marks_heard(controller, 5) == [0] * 5
    eventually(lambda: (status_of(switch).delivered, status_of(switch).queued_packet_ins) == (5, 0))
    assert not status_of(switch).drops


def test_packet_ins_to_which_no_role_listens_are_counted_and_given_to_no_later_controller(switch):
    with switch.primary() as writer:
        writer.write((INSERT, TO_CONTROLLER))
    switch.send(frame(9), 5)
    eventually(lambda: status_of(switch).drops == {UNREAD: 5})
    controller = switch.primary()
    switch.send(frame(9, mark=1))
    assert marks_heard(controller, 1) == [1]


def test_a_primary_that_is_outbid_under_traffic_leaves_the_rest_to_its_successor(switch):
    first, heard, marks = switch.primary(), [], range(3000, 5000)
    first.write((INSERT, TO_CONTROLLER))

    def hear(controller) -> None:
        while True:
            heard.extend(marks_heard(controller, 1))

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        pool.submit(hear, stack.enter_context(first))
        sending = pool.submit(send_steadily, switch, (frame(9, mark=n) for n in marks), 1000)
        for election_id in range(11, 16):
            time.sleep(0.3)
            successor = stack.enter_context(switch.controller())
            successor.bid(election_id)
            pool.submit(hear, successor)
        sending.result()
        eventually(lambda: len(heard) >= len(marks))
    assert sorted(heard) == list(marks)


def test_a_digest_outlasts_the_reprogramming_of_its_switch_and_is_sent_once(own_cluster):
    switch = own_cluster(entries=STRANGERS, **with_hosts_of(19))
    client = switch.rig.client
    findings(switch, externs.frame(5))
    counts = {name: client.switch(name).reprogram_count for name in status_of(switch).hosts}
    switch.deploy(entries=STRANGERS, **with_hosts_of(20) | {"copies": len(FABRIC.switches)})
    eventually(lambda: all(client.switch(name).reprogram_count > before for name, before in counts.items()))
    controller = switch.primary()
    findings(switch, externs.frame(6))
    assert addresses_heard(controller, 6) == [5, 6]


def test_an_undo_sends_no_digest_again(new_switch):
    switch = new_switch(entries=STRANGERS, **externs.KEYS)
    controller = switch.primary()
    for address, size in ((5, 20), (6, None), (7, 20)):
        findings(switch, externs.frame(address))
        assert addresses_heard(controller, address) == [address]
        switch.deploy(entries=STRANGERS, **(with_hosts_of(size) if size else externs.KEYS))


def test_a_burst_of_digests_beyond_their_rate_is_sent_later(new_switch):
    switch, count = new_switch(entries=STRANGERS, **externs.KEYS), 10_000
    controller, rack = switch.primary(), rack_of(switch)
    for first in range(1, count, 100):
        for address in range(first, first + 100):
            switch.host.sendto(datagram(switch.vni, externs.frame(address)), rack)
        for _ in range(100):
            switch.delivered()
    findings(switch, externs.frame(count + 1))
    heard = set()
    while len(heard) <= count:
        heard.update(int.from_bytes(each[0]) for each in members_of(controller.receive().digest))
    assert not status_of(switch).lost_digests


def test_digests_that_wait_on_a_switch_outlast_its_crash(own_cluster):
    switch = own_cluster(entries=STRANGERS, **externs.KEYS)
    findings(switch, *map(externs.frame, (5, 6, 7)))
    eventually(lambda: status_of(switch).queued_digests == 3)
    switch.rig.cluster.signal(signal.SIGKILL, *status_of(switch).hosts)
    eventually(lambda: stored_state(switch.rig).stored_queues or status_of(switch).lost_digests)
    assert not status_of(switch).lost_digests
    assert addresses_heard(switch.primary(), 7) == [5, 6, 7]
    eventually(lambda: not status_of(switch).queued_digests)
    assert not status_of(switch).lost_digests


def test_packet_ins_that_wait_on_a_rack_outlast_its_crash_and_come_once(own_cluster, tmp_path):
    switch = own_cluster()
    controller, relay = relayed(switch, tmp_path, "away")
    # The same role writes. A second role would listen too, and count what it missed as it left.
    request = p4r.WriteRequest(device_id=1, role="away", election_id={"low": 1})
    request.updates.add(type=INSERT, entity=entity(TO_CONTROLLER))
    controller.stub.Write(request, **controller.options)
    send_steadily(switch, [frame(9, mark=1)], 100)
    assert marks_heard(controller, 1) == [1]
    relay.send_signal(signal.SIGSTOP)
    switch.rig.cluster.signal(signal.SIGKILL, switch.rig.client.cluster().leader)
    send_steadily(switch, [frame(9, mark=mark) for mark in range(2, 21)], 100)
    eventually(lambda: status_of(switch).delivered >= 20 and status_of(switch).queued_packet_ins >= 19)
    switch.rig.cluster.signal(signal.SIGKILL, *RACKS)
    eventually(lambda: stored_state(switch.rig).stored_queues or UNREAD in status_of(switch).drops)
    assert UNREAD not in status_of(switch).drops
    relay.send_signal(signal.SIGCONT)
    assert marks_heard(controller, 19) == list(range(2, 21))
    send_steadily(switch, [frame(9, mark=21)], 100)
    assert marks_heard(controller, 1) == [21]
    assert UNREAD not in status_of(switch).drops


def test_digests_that_wait_on_a_switch_that_does_not_restart_are_counted(own_cluster):
    switch = own_cluster(entries=STRANGERS, **externs.KEYS)
    findings(switch, *map(externs.frame, (5, 6, 7)))
    eventually(lambda: status_of(switch).queued_digests == 3)
    for host in status_of(switch).hosts:
        switch.rig.cluster.stop(host)
    eventually(lambda: status_of(switch).lost_digests == {"digest_switch_failure": 3})
    assert not status_of(switch).queued_digests and "digest_switch_failure" not in status_of(switch).drops
    with switch.rig.http() as http:
        lines = http.get("/metrics").text.splitlines()
    lost = [line for line in lines if line.startswith("tasuki_deployment_digests_lost_total")]
    assert [line[-3:] for line in lost if "digest_switch_failure" in line] == ["3.0"]


def test_digests_on_a_switch_that_stays_dead_are_counted_at_its_death_and_only_once(own_cluster):
    switch = own_cluster(entries=STRANGERS, **externs.KEYS)
    findings(switch, *map(externs.frame, (5, 6, 7)))
    eventually(lambda: status_of(switch).queued_digests == 3)
    for host in (hosts := status_of(switch).hosts):
        switch.rig.cluster.stop(host)
    while (shown := status_of(switch)).queued_digests == 3:
        assert not shown.lost_digests
    assert (shown.lost_digests, shown.queued_digests) == ({"digest_switch_failure": 3}, 0)
    eventually(lambda: status_of(switch).stranded)
    for host in hosts:
        switch.rig.cluster.start(host)
    eventually(lambda: all(switch.rig.client.switch(host).state != "down" for host in hosts))
    eventually(lambda: not status_of(switch).stranded)  # A switch that has just restarted is empty.
    findings(switch, externs.frame(8))
    eventually(lambda: status_of(switch).queued_digests == 1)
    assert status_of(switch).lost_digests == {"digest_switch_failure": 3}


def test_a_crash_before_any_report_of_its_digests_shows_as_a_gap_in_the_counts(own_cluster):
    switch = own_cluster(entries=STRANGERS, copies=1, **externs.KEYS)
    hosts = status_of(switch).hosts
    assert status_of(switch).count_gaps == 0
    findings(switch, externs.frame(5))
    switch.rig.cluster.signal(signal.SIGKILL, *hosts)
    eventually(lambda: status_of(switch).count_gaps == 1)


def test_only_a_crash_of_the_cpu_ports_rack_can_hide_packet_ins(own_cluster):
    switch = own_cluster()
    client, hosts = switch.rig.client, status_of(switch).hosts
    switch.rig.cluster.signal(signal.SIGKILL, *hosts)
    eventually(
        lambda: {each.switches for each in client.events() if each.kind == "restarted"} >= {*zip(hosts)}
    )
    assert status_of(switch).count_gaps == 0
    switch.rig.cluster.signal(signal.SIGKILL, client.routes(switch.name).ports[0].endpoint)
    eventually(lambda: status_of(switch).count_gaps == 1)


def test_a_digest_that_is_turned_off_while_it_is_gathered_is_counted(new_switch):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 5}
    named = {"digest_entries": [{"digest": "stranger_t", "config": config}]}
    switch = new_switch(entries=named, **externs.KEYS)
    controller = switch.primary()
    findings(switch, externs.frame(5), externs.frame(6))
    assert controller.write((DELETE, turning_on("stranger_t"))) == ["OK"]
    eventually(lambda: status_of(switch).lost_digests == {"digest_changed": 2})


def test_every_digest_of_a_flood_is_sent_or_counted(own_cluster):
    """Nobody listens at first, so that the queue overflows."""
    switch, heard = own_cluster(entries=STRANGERS, **externs.KEYS), set()
    rack, addresses = rack_of(switch), itertools.count(1)

    def has_overflowed() -> bool:
        for address in itertools.islice(addresses, 1000):
            switch.host.sendto(datagram(switch.vni, externs.frame(address)), rack)
        return "digest_unread" in status_of(switch).lost_digests

    def hear() -> None:
        while True:
            heard.update(each[0] for each in members_of(controller.receive().digest))

    def is_balanced() -> bool:
        status = status_of(switch)
        return (
            not status.queued_digests and len(heard) + sum(status.lost_digests.values()) == status.delivered
        )

    eventually(has_overflowed)
    with ThreadPoolExecutor() as pool, switch.primary() as controller:
        pool.submit(hear)
        eventually(is_balanced)
    assert len(heard) > 40_000


def test_a_role_that_never_returns_costs_another_nothing_and_is_counted_only_once(own_cluster, tmp_path):
    switch, count = own_cluster(), 10_000
    controller, (_, relay) = switch.primary(), relayed(switch, tmp_path, "gone")
    controller.write((INSERT, TO_CONTROLLER))
    relay.kill()
    time.sleep(RETURN_WITHIN_S + 1)
    with ThreadPoolExecutor() as pool, controller:
        hearing = pool.submit(marks_heard, controller, count + 1)
        send_steadily(switch, [frame(9) + bytes(1400)] * count, 1500)
        eventually(lambda: (status_of(switch).delivered, status_of(switch).queued_packet_ins) == (count, 0))
        lost = status_of(switch).drops
        switch.send(frame(9))
        hearing.result(60)
        eventually(
            lambda: (status_of(switch).delivered, status_of(switch).queued_packet_ins) == (count + 1, 0)
        )
    assert status_of(switch).drops == lost and ROOM_BYTES // 2000 < lost[UNREAD] <= count


def test_digests_that_are_being_gathered_outlast_a_drain_and_a_change_of_leader(own_cluster, tmp_path):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 4}
    switch = own_cluster(
        entries={"digest_entries": [{"digest": "stranger_t", "config": config}]}, copies=1, **externs.KEYS
    )
    (controller, _), client, hosts = relayed(switch, tmp_path, ""), switch.rig.client, status_of(switch).hosts
    findings(switch, *map(externs.frame, (5, 6, 7)))
    client.drain("work", api.MaintenanceRequest(switches=list(hosts)))
    assert client.wait_until_drained("work").state == "ready"
    switch.rig.cluster.signal(signal.SIGKILL, *hosts, client.cluster().leader)
    findings(switch, externs.frame(8))
    assert sorted(addresses_heard(controller, 8)) == [5, 6, 7, 8]
    eventually(lambda: not status_of(switch).queued_digests)
    assert (status_of(switch).lost_digests, status_of(switch).count_gaps) == ({}, 0)


@pytest.mark.parametrize("operation", ["upgrade", "stop"])
def test_megabytes_of_packet_ins_for_an_absent_role_outlast_their_rack(own_cluster, tmp_path, operation):
    switch, marks = own_cluster(), range(3000, 7000)
    controller, relay = relayed(switch, tmp_path, "")
    controller.election_id.low = 1
    controller.write((INSERT, TO_CONTROLLER))
    relay.kill()
    relay.wait()
    time.sleep(1)  # The leader has seen its connection end by now.
    send_steadily(switch, (frame(9, mark=mark) + bytes(1300) for mark in marks), 500)
    eventually(lambda: status_of(switch).queued_packet_ins == len(marks))
    if operation == "upgrade":
        subprocess.run([sys.executable, "-m", "tasuki", "upgrade", "--state", tmp_path], check=True)
    else:
        switch.rig.client.stop_cluster()
        switch.rig.cluster.stop(RACKS[0])
        switch.rig.cluster.start(RACKS[0])
        switch.rig.client.start_cluster()
    assert marks_heard(switch.primary(), len(marks)) == list(marks)
    eventually(lambda: not status_of(switch).queued_packet_ins)
    assert not status_of(switch).drops


@known_issue("A dead node's queue is counted as lost after 4 s, and is not taken back after that.")
def test_digests_outlast_a_switch_that_restarts_late(own_cluster):
    switch = own_cluster(entries=STRANGERS, **externs.KEYS)
    findings(switch, *map(externs.frame, (5, 6, 7)))
    eventually(lambda: status_of(switch).queued_digests == 3)
    for host in (hosts := status_of(switch).hosts):
        switch.rig.cluster.stop(host)
    eventually(lambda: status_of(switch).lost_digests)
    for host in hosts:
        switch.rig.cluster.start(host)
    eventually(lambda: all(switch.rig.client.switch(host).state != "down" for host in hosts))
    expect_once_mended(status_of(switch).queued_digests == 3)


def test_digests_outlast_a_stop_that_has_no_leader(tmp_path):
    with running_rig(tmp_path, restart=False) as rig, ExitStack() as stack:
        switch = deployed(rig, stack, entries=STRANGERS, **externs.KEYS)
        findings(switch, *map(externs.frame, (5, 6, 7)))
        eventually(lambda: status_of(switch).queued_digests == 3)
        for name in rig.cluster.processes("orchestrator"):
            rig.cluster.stop(name)
    with running_rig(tmp_path) as rig:
        eventually(lambda: stored_state(rig).stored_queues or rig.client.deployment(switch.name).lost_digests)
        shown = rig.client.deployment(switch.name)
        assert (shown.queued_digests, shown.lost_digests) == (3, {})
