"""Packet-ins and digests that wait keep their form and their order, whatever edits pass."""

import json

import pytest

from tasuki.p4runtime.arbitration import PRIMARY_IS_AWAITED
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.p4runtime.test_externs import SECOND_NS, findings, turning_on, with_hosts_of
from tests.p4runtime.test_listeners import STRANGERS, addresses_heard, marks_heard, relayed
from tests.p4runtime.test_packets import TO_CONTROLLER, with_wider_headers
from tests.support import externs
from tests.support.p4runtime import INSERT, MODIFY, document, frame
from tests.support.waiting import eventually


def keep_packet_ins_for_an_absent_primary(switch) -> None:
    controller, relay = relayed(switch, switch.rig.cluster.state.path, "")
    controller.election_id.low = 1
    assert controller.write((INSERT, TO_CONTROLLER)) == ["OK"]
    relay.kill()
    relay.wait()
    with switch.controller() as backup:  # Its answer shows that the leader has seen the relay end.
        eventually(lambda: backup.bid(0).status.message == PRIMARY_IS_AWAITED)


def test_digests_wait_through_more_edits_than_the_history_keeps(new_switch):
    switch = new_switch(entries=STRANGERS, **with_hosts_of(19))
    findings(switch, externs.frame(5))
    eventually(lambda: switch.status().queued_digests == 1)
    for number in range(KEPT_VERSIONS + 1):
        switch.deploy(entries=STRANGERS, **with_hosts_of(20 + number))
    assert addresses_heard(switch.primary(), 5) == [5]


def test_a_packet_in_is_read_with_the_header_of_a_version_long_past(switch):
    keep_packet_ins_for_an_absent_primary(switch)
    switch.send(frame(9, mark=7))
    eventually(lambda: switch.status().queued_packet_ins == 1)
    for number in range(KEPT_VERSIONS + 1):
        demand = [{"from": 1, "to": 2, "pps": 100 + number, "packet_bytes": 64}]
        switch.deploy(demand=demand, **with_wider_headers())
    assert switch.primary().receive().packet.payload == frame(9, mark=7)


def test_packet_ins_stay_in_order_while_their_cpu_port_moves_to_and_fro(switch):
    keep_packet_ins_for_an_absent_primary(switch)
    ports = json.loads(document(switch.vni))["ports"]
    for mark, order in enumerate((ports[::-1], ports) * 2, 1):
        switch.send(frame(9, mark=mark))
        eventually(lambda mark=mark: switch.status().queued_packet_ins == mark)
        switch.deploy(ports=order)
    assert marks_heard(switch.primary(), 4) == [1, 2, 3, 4]


@pytest.mark.parametrize("is_written", [False, True])
def test_equal_digests_all_come_if_the_config_has_no_cache(new_switch, is_written):
    config = {"ack_timeout_ns": SECOND_NS} if is_written else {}
    switch = new_switch(
        entries={"digest_entries": [{"digest": "stranger_t", "config": config}]}, **externs.KEYS
    )
    if is_written:
        with switch.primary() as writer:
            assert writer.write((MODIFY, turning_on("stranger_t"))) == ["OK"]
    findings(switch, *(externs.frame(address) for address in (5, 6, 5, 5, 6, 7)))
    assert addresses_heard(switch.primary(), 7) == [5, 6, 5, 5, 6, 7]
