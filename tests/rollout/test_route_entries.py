"""Route entries and tags are reserved like any other room, so that what is acknowledged gets its routes."""

from dataclasses import replace

import pytest

from tasuki.fabric import Fabric, Refusal
from tasuki.forwarding import Import, Purpose
from tasuki.forwarding.packets import TAGS
from tasuki.place import GENERATIONS, Occupancy, gate
from tasuki.rollout import AdminState, intent, occupancy
from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import ONLY_FOR_CELLS
from tests.rollout.test_drains_end import kill_for_good
from tests.rollout.test_full_links import fabric
from tests.rollout.test_schedules import deploy_on


def with_entries(made: Fabric, **limits: int) -> Fabric:
    switches = dict(made.switches)
    for name, limit in limits.items():
        model = replace(switches[name].model, name=f"with {limit}", route_entries=limit)
        switches[name] = replace(switches[name], model=model)
    return replace(made, switches=switches)


def test_a_dead_rack_does_not_keep_the_entries_of_routes_that_have_closed():
    made = fabric("ht99 te99 hd99", "h", a_rack="h", b_rack="e", c_rack="d")
    cluster = Scenario(with_entries(made, t=48))
    racks = (0, *[1] * 11)
    cluster.deploy("a", "x", racks=(*racks, 2), copies=1)
    cluster.send_packets = lambda: None
    kill_for_good(cluster, "c_rack")
    cluster.wait(4)
    for entries in "123":
        assert cluster.submit("a", "x", racks=racks, copies=1, entries=entries) is None
        cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)


def test_the_entries_of_a_version_that_serves_stay_reserved_behind_a_smaller_one():
    cluster = Scenario(fabric("ht99 te99", "h", a_rack="h", b_rack="e"))
    cluster.deploy("a", "x", racks=(0, *[1] * 11), copies=1)
    reserved = occupancy(cluster.situation, besides=None).route_entries["t"]
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "x", racks=(0, 1), copies=1) is None
    assert occupancy(cluster.situation, besides=None).route_entries["t"] == reserved


def test_tags_bound_the_entries_of_a_large_model_and_of_a_rack():
    cluster = Scenario(with_entries(fabric("ht99 te99", "h", a_rack="h", b_rack="e"), t=1_000_000))
    build = cluster.build("a", "x", copies=1)
    placement = cluster.propose("a", build)
    for node in ("t", "a_rack"):
        [reason] = gate(cluster.fabric, build.chain, placement, Occupancy(route_entries={node: TAGS - 1}))
        assert (reason.code, reason.subjects) == ("route_entries", (node,))
    cluster.deploy("a", "x", copies=1)
    assert occupancy(cluster.situation, besides=None).route_entries["a_rack"] > 0


def test_an_edit_is_refused_if_the_only_detour_lacks_route_entries():
    made = fabric("wh999 hm999 me999 ht999 te999", "hm", a_rack="w", b_rack="e")
    cluster = Scenario(with_entries(made, t=16))
    deploy_on(cluster, "h", cluster.build("a", "x", blocks=9, racks=(0, 1) * 12, copies=1), avoid="t")
    [reason] = cluster.submit("z", "x", copies=1).reasons
    assert (reason.code, reason.subjects) == ("route_entries", ("m", "t"))


def test_the_bypasses_of_a_repair_leave_entries_for_the_next_generation():
    """On t, the ports need 4 entries, and 7 once w is dead. Bypasses round m would take 6 more."""
    made = fabric("wh99 vt99 hm99 me99 ht99 te99", "h", a_rack="wv", b_rack="e", c_rack="t")
    cluster, racks = Scenario(with_entries(made, t=18)), (0, 1, 1, 1, 2, 2)
    deploy_on(cluster, "h", cluster.build("a", "x", racks=racks, copies=1))
    hit = cluster.leader.state.current("a")
    kill_for_good(cluster, "w")
    cluster.until(lambda: cluster.leader.state.generations_of("a")[0].number > hit.number)
    assert cluster.submit("a", "x", racks=racks, copies=1, entries="new") is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def with_few_entries(limit: int) -> Scenario:
    links = "wp99 wq99 wr99 wt99 pq99 rq99 pt99 rt99 pr99 qt99 pe99 qe99 re99 te99"
    made = fabric(links, "pqrt", a_rack="w", b_rack="e")
    return Scenario(with_entries(made, p=limit, q=limit, r=limit, t=limit))


@pytest.mark.parametrize("limit", [8, 9])
def test_a_register_is_refused_where_no_entry_would_be_left_for_a_hand_over(limit):
    refusal = with_few_entries(limit).submit("a", "X", blocks=2)
    assert "route_entries" in {reason.code for reason in refusal.reasons}


@pytest.mark.parametrize("limit", [10, 11, 12])
def test_an_edit_goes_live_after_a_register_has_moved_to_switches_with_no_entry_to_spare(limit):
    cluster = with_few_entries(limit)
    cluster.deploy("a", "X", blocks=2)
    assert cluster.submit("a", "Y", blocks=9) is None
    cluster.wait(7)
    assert cluster.submit("a", "Y", blocks=9, entries="new") is None
    cluster.until(lambda: cluster.deployment("a").live_version == 3, within_s=15)


def test_a_standby_is_drained_and_an_edit_goes_live_on_switches_with_no_entry_to_spare():
    cluster = with_few_entries(10)
    cluster.deploy("a", "X", blocks=2)
    _, standby = cluster.leader.state.current("a").routing.holders["a:r0"]
    cluster.change(intent.request_maintenance, "m", (standby,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(standby) is AdminState.DRAINED)
    assert cluster.submit("a", "X", blocks=2, entries="new") is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2, within_s=15)


def test_the_entries_of_a_flips_hand_overs_are_reserved():
    cluster = with_few_entries(40)
    cluster.deploy("a", "X", blocks=9)
    old = cluster.leader.state.target(cluster.deployment("a"))
    cluster.deploy("a", "Y", blocks=9)
    new = cluster.leader.state.target(cluster.deployment("a"))
    assert old.switches.isdisjoint(new.switches)
    entries = cluster.leader.state.current("a").routing.entries
    for host in new.switches:
        ends = [
            each
            for each in entries[host]
            if each.action == Import(new.chain.segments[0].registers, Purpose.HAND_OVER)
        ]
        assert len(ends) == 2
        assert new.placement.route_entries[host] >= GENERATIONS * len(entries[host])


def with_a_relay(limit: int, *, has_near_arbiters: bool = False) -> Scenario:
    """A register on p and q can reach r and s only through t, which its packets never cross."""
    links = "pq99 pv99 qv99 vt99 tw99 wr99 ws99 rs99 tu99"
    made = fabric(links, "pqrsu", a_rack="pq", b_rack="rs", c_rack="t")
    arbiters = {name: replace(made.switches[name], model=ONLY_FOR_CELLS) for name in "vw"}
    made = replace(made, switches={**made.switches, **arbiters}) if has_near_arbiters else made
    cluster = Scenario(with_entries(made, t=limit))
    cluster.send_packets = lambda: None
    deploy_on(cluster, "pq", cluster.build("a", "X", blocks=9, racks=(0, 0)))
    return cluster


def move_across_the_relay(cluster: Scenario) -> Refusal | None:
    return cluster.submit("a", "Y", blocks=9, racks=(1, 1))


def test_a_hand_over_gives_back_the_entries_that_it_borrowed_on_a_relay():
    cluster = with_a_relay(12, has_near_arbiters=True)
    deploy_on(cluster, "u", cluster.build("b", "x", blocks=9, racks=(2, 2, 2), copies=1))
    assert occupancy(cluster.situation, besides=None).route_entries["t"] == 12
    assert move_across_the_relay(cluster) is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    assert cluster.submit("b", "x", blocks=9, racks=(2, 2, 2), copies=1, entries="new") is None
    cluster.until(lambda: cluster.deployment("b").live_version == 2, within_s=5)
    cluster.come_to_rest()


@pytest.mark.parametrize("limit", [0, 3, 8])
def test_an_edit_whose_hand_over_needs_a_relay_goes_live_or_is_refused(limit):
    cluster = with_a_relay(limit)
    if refusal := move_across_the_relay(cluster):
        assert limit < 8
        assert ("route_entries", ("t",)) in {(each.code, each.subjects) for each in refusal.reasons}
    else:
        cluster.until(lambda: cluster.deployment("a").live_version == 2, within_s=15)
