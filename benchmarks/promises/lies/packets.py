"""Lies about what became of packets."""

from dataclasses import replace

import numpy as np

from ..overload import GREEDY, MODEST
from ..probes import MIRROR
from ..record import Record
from ..verdicts.evidence import Evidence
from ..verdicts.excuses import LEADERLESS_ROLES
from .planting import (
    Lie,
    arrivals_before_a_deletion,
    arrivals_of,
    beside_a_bystander,
    expect_clue,
    fail_before_last_pulse,
    first_note,
    last_pulse_row,
    lose_a_packet,
    place_on_last_switches,
    pulse_arrivals,
    switch_names,
)


def _lose_between_readings(*seen_after_s: float) -> Lie:
    """Far-off readings show both copies on the failed switches, but edits came between, once a second."""

    def lie(record: Record) -> Record:
        doctored = lose_a_packet("switch", 2)(record)
        fault = record.notes["fault"][0]
        record.notes["copies"] = [
            {"name": "probe.pulse", "loaded": [fault["names"]], "asked": at, "ended": at}
            for at in (fault["at"] + after_s for after_s in seen_after_s)
        ]
        return doctored

    return lie


def _lose_after_copies_moved(record: Record) -> Record:
    """Both copies were on the failed switches, but were seen on others 16 s before the loss."""
    doctored = lose_a_packet("switch", 2)(record)
    fault, others = record.notes["fault"][0], [s["name"] for s in record.setup["fabric"]["switches"][2:4]]
    record.notes["copies"] = [
        {"name": "probe.pulse", "loaded": [hosts], "asked": at, "ended": at}
        for at, hosts in ((fault["at"] - 14.5, fault["names"]), (fault["at"] - 14, others))
    ]
    return doctored


def _lose_amid_an_edit(*events: tuple[float, str, int], lasting_s: float = 2, spare: bool = False) -> Lie:
    """A reading of a version that lacks a segment shows another on the failed switches. All is lost.

    Version 1 serves. Each of `events` is a time from the failure, a kind and a version. With `spare`, only
    one packet is lost. An edit just after the failure, and nothing else, would be no lie.
    """

    def lie(record: Record) -> Record:
        doctored = lose_a_packet("switch", 2, lasting_s)(record)
        fault = record.notes["fault"][0]
        at = fault["at"] + 0.4
        record.notes["copies"] = [
            {"name": "probe.pulse", "loaded": [fault["names"], []], "asked": at, "ended": at}
        ]
        record.notes["event"] = [
            {"what": what, "at_s": fault["at"] + after_s, "deployment": "probe.pulse", "version": version}
            for after_s, what, version in ((-5, "flipped", 1), *events)
        ]
        packets = record.sent[doctored.received["serial"]]
        later = (packets["stream"] == len(record.setup["streams"]) - 2) & (packets["at"] > fault["at"])
        return doctored if spare else replace(doctored, received=doctored.received[~later])

    return lie


def _lose_after_a_pause(role: str) -> Lie:
    """Every switch, or every endpoint, was paused, and woke 0.5 s before the packet was sent."""

    def lie(record: Record) -> Record:
        doctored = lose_a_packet(role, 1, 4)(record)
        nodes = record.setup["fabric"]["switches" if role == "switch" else "endpoints"]
        fault = record.notes["fault"][0]
        fault.update(how="pause", names=[node["name"] for node in nodes], until=fault["at"] + 3.5)
        return doctored

    return lie


def _lose_after_routes_moved(record: Record) -> Record:
    """The loaded copies are those that failed, but the routes had run on others for 11 s."""
    doctored = lose_a_packet("switch", 2)(record)
    fault, others = record.notes["fault"][0], [s["name"] for s in record.setup["fabric"]["switches"][2:4]]
    at = fault["at"]
    record.notes["copies"] = [{"name": "probe.pulse", "loaded": [fault["names"]], "asked": at, "ended": at}]
    record.notes["routed"] = [
        {"name": "probe.pulse", "hosts": [hosts], "ended": at + after_s}
        for after_s, hosts in ((-10, fault["names"]), (-9, others))
    ]
    return doctored


def _lose_before_a_deletion(record: Record) -> Record:
    row = arrivals_before_a_deletion(record)[-1]
    doctored = lose_a_packet("switch", 0)(record)
    # That lie's own packet arrives, and this one does not.
    received = np.append(doctored.received, record.received[pulse_arrivals(record)[-1]])
    return replace(doctored, received=received[received["serial"] != record.received["serial"][row]])


def _serve_a_held_version(record: Record) -> None:
    """Every version after a deployment's first is said to have been held back."""
    name, first_packet_at = record.setup["streams"][0]["name"], record.sent["at"][0]
    record.notes["hold"] = [{"name": name, "at": first_packet_at, "until": np.inf}]


def _call_versions_reachable_early(record: Record) -> None:
    for reading in record.notes["statuses"]:
        for row in reading["rows"].values():
            row.update(reachable_version=row.get("version"), unreachable_ports=[])


def _name_every_port(record: Record) -> None:
    record.notes["fault"] = []
    last_pulse_row(record)["unreachable_ports"] = list(range(512))


def _lose_while_reprogramming(record: Record) -> Record:
    """All switches but one are being reprogrammed, and that one has failed."""
    doctored = lose_a_packet("switch", 1)(record)
    at, names = record.notes["fault"][0]["at"], [s["name"] for s in record.setup["fabric"]["switches"][1:]]
    record.notes["event"] = [
        {"what": "reprogramming", "at_s": at, "switches": names, "deployment": None},
        {"what": "reprogrammed", "at_s": at + 5, "switches": names, "deployment": None},
    ]
    return doctored


def _mangle(record: Record) -> None:
    record.received["outcome"][0] ^= 2


def _serve_first_version(record: Record) -> None:
    for row in range(0, len(record.received), 100):
        _, stream, flow = record.sent[record.received["serial"][row]]
        record.received["outcome"][row] = next(iter(record.setup["streams"][stream]["versions"].values()))[
            flow
        ]["outcome"]


def _delay(record: Record) -> None:
    """No node has failed, so not even time with no leader excuses it."""
    record.notes["fault"] = [f for f in record.notes["fault"] if f["role"] in LEADERLESS_ROLES]
    record.received["at"][0] += 30


def _delay_under_a_leader(record: Record) -> None:
    fail_before_last_pulse(record, "switch", [record.setup["fabric"]["switches"][0]["name"]], 0)
    record.received["at"][pulse_arrivals(record)[-1]] += 22


def _lose_a_copy(record: Record) -> Record:
    record.notes["fault"], record.notes["rack_restart"] = [], []
    serial = record.received["serial"][arrivals_of(record, MIRROR)[-1]]
    doctored = lose_a_packet("switch", 0)(record)
    received = np.append(doctored.received, record.received[pulse_arrivals(record)[-1]])
    return replace(doctored, received=received[received["serial"] != serial])


def _lose_at_a_restarting_rack(record: Record) -> Record:
    doctored = lose_a_packet("switch", 0)(record)
    at, stream, flow = record.sent[record.received["serial"][pulse_arrivals(record)[-1]]]
    rack = Evidence(record).excuses.entrance(stream, flow)
    record.notes["rack_restart"] = [{"names": [rack], "at": at, "until": at}]
    return doctored


def _lose_beside_a_stop(at_s: float, until_s: float) -> Lie:
    """The cluster was stopped from `at_s` to `until_s`, counted from when the lost packet was sent."""

    def lie(record: Record) -> Record:
        doctored = lose_a_packet("switch", 0)(record)
        sent_at = record.sent["at"][record.received["serial"][pulse_arrivals(record)[-1]]]
        span = {"at": sent_at + at_s, "until": sent_at + until_s}
        record.notes["fault"] = [{"role": "control", "how": "stop", "names": [], **span}]
        return doctored

    return lie


def _overtake_across_a_flip(record: Record) -> None:
    """A node has just failed, but the first packet to pass the other was sent after a flip."""
    overtake("switch", "pause", -0.5, 5)(record)
    earlier, later = record.received["serial"][pulse_arrivals(record)[-2:]]
    place_on_last_switches(record, "probe.pulse", nodes=switch_names(record))
    record.sent["at"][later:] += 0.2
    record.received["at"][pulse_arrivals(record)[-2:]] += 0.2
    flip = {"what": "detoured", "deployment": "probe.pulse", "at_s": record.sent["at"][earlier] + 0.001}
    record.notes["event"].append(flip)
    expect_clue(record, "across a flip")


def overtake(role: str, how: str, since_s: float, until_s: float) -> Lie:
    """A packet arrives after the next of its flow. The only fault's times are counted from its sending."""

    def lie(record: Record) -> None:
        earlier, later = pulse_arrivals(record)[-2:]
        record.received["at"][earlier] = record.received["at"][later] + 0.001
        at = record.sent["at"][record.received["serial"][earlier]]
        span = {"at": at + since_s, "struck": at + since_s, "until": at + until_s}
        record.notes["fault"] = [{"role": role, "how": how, "names": switch_names(record)[:1], **span}]
        expect_clue(record, f"to {record.when(at)}")

    return lie


def _hold_up_after_a_return(record: Record) -> None:
    """Among quick packets, one takes half a second."""
    fail_before_last_pulse(record, "switch", switch_names(record)[:1], 9.5)
    record.notes["fault"][0]["how"] = "pause"
    record.received["at"] = record.sent["at"][record.received["serial"]] + 0.01
    record.received["at"][pulse_arrivals(record)[-1]] += 0.5
    expect_clue(record, "probe.pulse")


def _delay_behind_a_dead_leader(record: Record) -> None:
    """Only the leader is dead, for 30 s, and nobody takes its place."""
    _delay_under_a_leader(record)
    at = record.notes["fault"][0]["at"]
    record.received["at"][pulse_arrivals(record)[-1]] += 10
    record.notes["fault"].append({"role": "leader", "how": "kill", "names": [], "at": at, "until": at + 30})
    for kind in ("statuses", "copies"):
        record.notes[kind] = [note for note in record.notes[kind] if note["ended"] < at]
    record.notes["statuses"].append({"rows": {}, "asked": at + 32, "ended": at + 32})


def _delay_after_a_fault_has_passed(record: Record) -> None:
    """A member of the store is paused for a second. The leader answers after that, and then falls silent."""
    _delay_behind_a_dead_leader(record)
    at = record.notes["fault"][0]["at"]
    record.received["at"][pulse_arrivals(record)[-1]] -= 10
    record.notes["fault"][1] |= {"role": "store", "how": "pause", "at": at - 3, "until": at - 2}
    record.notes["statuses"].append({"rows": {}, "asked": at, "ended": at})


def _overload(name: str, **counts: object) -> Lie:
    truth = {"name": name, "sent": 100, "arrived": 10, "rounds": 10, "drops": {"over_demand": 90}}
    return lambda r: r.notes["overload"].append(truth | {"at": r.setup["at"]} | counts)


LIES: dict[str, list[Lie]] = {
    "one_version_each": [_mangle, _serve_a_held_version],
    "live_means_live": [_serve_first_version],
    "reachable_means_live": [_call_versions_reachable_early],
    "edits_reach_what_they_can": [_name_every_port],
    "none_made_up": [lambda r: replace(r, received=np.append(r.received, r.received[:1]))],
    "flips_keep_order": [
        overtake("switch", "pause", -5, -2),
        overtake("switch", "kill", -3, 40),
        _overtake_across_a_flip,
    ],
    "flows_keep_order": [
        overtake("control", "stop", -3, -1),
        overtake("switch", "pause", -15, -10.5),
        overtake("switch", "kill", -40, 40),
        overtake("switch", "kill", -10.5, 40),
        beside_a_bystander(overtake("switch", "kill", -0.5, 5)),
        overtake("switch", "kill", 0.5, 5),
    ],
    "budget_holds": [
        lambda r: first_note(r, "capture")["lengths"].append([0, 0, 1500]),
        lambda r: last_pulse_row(r).update(metadata_bytes=999),
    ],
    "changes_lose_nothing": [
        lose_a_packet("switch", 0),
        _lose_before_a_deletion,
        _lose_a_copy,
        _lose_beside_a_stop(0.2, 1),
        _lose_beside_a_stop(-12, -11),
    ],
    "upgrades_lose_nothing": [_lose_at_a_restarting_rack],
    "drained_may_go_off": [lose_a_packet("drained", 1)],
    "one_failure_costs_a_second": [lose_a_packet("switch", 1), _lose_while_reprogramming],
    "several_failures_cost_a_second": [
        lose_a_packet("switch", 2),
        _lose_between_readings(60),
        _lose_between_readings(-60, 60),
        _lose_after_copies_moved,
        _lose_amid_an_edit((-1, "acknowledged", 2)),
        _lose_amid_an_edit((-1, "acknowledged", 2), (0.1, "acknowledged", 3)),
        _lose_amid_an_edit((-2, "acknowledged", 2), (-1, "flipped", 1), (0.1, "acknowledged", 3)),
        _lose_amid_an_edit((-1, "rearranged", 1), (0.1, "acknowledged", 2)),
        _lose_amid_an_edit((0.1, "acknowledged", 2), (0.5, "flipped", 2)),
        _lose_amid_an_edit((0.1, "acknowledged", 2), lasting_s=17),
        _lose_amid_an_edit((0.1, "acknowledged", 2), spare=True),
        _lose_after_routes_moved,
        _lose_after_a_pause("switch"),
        _lose_after_a_pause("endpoint"),
    ],
    "woken_nodes_carry": [_hold_up_after_a_return],
    "buffering_ends": [
        _delay,
        _delay_under_a_leader,
        _delay_behind_a_dead_leader,
        _delay_after_a_fault_has_passed,
    ],
    "excess_goes_first": [
        _overload(MODEST, sent=10, arrived=9, drops={"over_demand": 1}),
        _overload(GREEDY, drops={"link_overload": 90}),
        _overload(GREEDY, drops={"over_demand": 89}),
        _overload(GREEDY, rounds=11),
    ],
    "traffic_returns": [lose_a_packet("switch", 1, 0.3)],
}
