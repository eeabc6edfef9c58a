"""On full links, what is acknowledged still finishes, and a drain still comes to an answer."""

from dataclasses import replace

from tasuki.fabric import Endpoint, Fabric, Link, Reason, Switch
from tasuki.place import Routing
from tasuki.rollout import AdminState, RouteJob, hosts_of, intent, maintenance_progress, packet_counts
from tasuki.rollout.routing.harms import NO_ROUTES, harm
from tests.rollout.scenario import Scenario
from tests.rollout.test_maintenance import drain
from tests.simulator.tenants import MODEL

FORWARDS_ONLY = replace(MODEL, name="plain", stages=0)


def fabric(links: str, programmable: str, **racks: str) -> Fabric:
    """Switches have one letter. `ab3` is a link of 3 Mbit/s, which is room for one deployment's traffic."""
    made = tuple(Link(link[0], link[1], float(link[2:])) for link in links.split())
    names = sorted({end for link in made for end in (link.a, link.b)})
    switches = {name: Switch(name, MODEL if name in programmable else FORWARDS_ONLY, name) for name in names}
    endpoints = {name: Endpoint(name, tuple(uplinks)) for name, uplinks in racks.items()}
    return Fabric("full", 16, 1514, switches, made, endpoints)


def with_a_thin_detour(more_links: str = "", programmable: str = "hm") -> Scenario:
    """The traffic of `a` runs from w through h and m to e. Its only way round m is too thin."""
    links = f"wh9 hm9 me9 ht1 te1 {more_links}"
    cluster = Scenario(fabric(links, programmable, from_rack="w", to_rack="e"))
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(programmable) - {"h"}))
    cluster.settle()
    return cluster


def test_an_edit_whose_switch_cannot_be_drained_is_refused_with_the_link_at_fault():
    cluster = with_a_thin_detour()
    before = cluster.leader.state
    [reason] = cluster.submit("b", "x", copies=1).reasons
    assert (reason.code, reason.subjects[0]) == ("link_capacity", "m")
    assert "would have to be reprogrammed" in reason.message
    assert cluster.leader.state.changed_tables(before) <= {"tallies"}


def test_an_edit_goes_to_a_worse_switch_if_the_best_cannot_be_drained():
    cluster = with_a_thin_detour("mp9 pq9 qf9", programmable="hmf")
    cluster.deploy("b", "x", copies=1)
    assert hosts_of(cluster.situation, cluster.deployment("b")) == ["f"]
    assert not [event for event in cluster.leader.state.events.values() if event.kind == "rearranged"]
    cluster.expect_nothing_lost()


def test_a_drain_that_would_overload_a_link_is_blocked_and_is_not_tried_again_until_something_changes(
    monkeypatch,
):
    cluster = with_a_thin_detour()
    progress = drain(cluster, ["m"])
    assert {reason.code for reason in progress.blocked["m"]} == {"link_capacity"}
    assert progress.blocked["m"][0].message.startswith("The detour of a does not fit. The link from ")
    cluster.wait(3)

    routed, run = [], RouteJob.run
    monkeypatch.setattr(RouteJob, "run", lambda job, *args: routed.append(job) or run(job, *args))
    cluster.wait(20)
    assert not routed
    cluster.change(cluster.delete, cluster.leader, "a")
    cluster.until(lambda: cluster.situation.admin_state("m") is AdminState.DRAINED)


def overloading(*links: tuple[str, str], mbps: float) -> Routing:
    warnings = tuple(Reason("link_capacity", "It is full.", subjects=link) for link in links)
    return replace(NO_ROUTES, load=dict.fromkeys(links, mbps), warnings=warnings)


def test_trading_one_overloaded_link_for_another_counts_as_harm():
    old = overloading(("a", "b"), mbps=5)
    assert harm(old, overloading(("c", "d"), mbps=5))
    assert harm(old, overloading(("a", "b"), mbps=6))
    assert not harm(old, overloading(("a", "b"), mbps=5))


def test_a_drain_waits_for_an_edit_that_was_acknowledged_first_and_has_nowhere_else_to_go():
    cluster = Scenario(fabric("wh9 he9 we9", "h", from_rack="w", to_rack="e"))
    cluster.submit("a", "x", copies=1)
    progress = drain(cluster, ["h"])
    assert cluster.deployment("a").live_version == 1
    assert [reason.code for reason in progress.blocked["h"]] == ["copies"]


def test_a_drain_says_that_a_paused_edit_needs_its_switch():
    cluster = Scenario(fabric("wh9 he9 wg9 ge9", "hg", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, copies=1)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "y", blocks=9, copies=1) is None
    [reserved] = cluster.leader.state.target(cluster.deployment("a")).switches
    cluster.change(intent.request_maintenance, "m", (reserved,), "operator", allow_drops=False)
    cluster.wait(3)
    [reason] = maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"]).blocked[
        reserved
    ]
    assert reason.remedy == "Resume the rollout of a."
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_the_reason_why_a_deployment_cannot_move_is_forgotten_when_the_drain_ends():
    cluster = with_a_thin_detour(programmable="h")
    drain(cluster, ["h"])
    assert cluster.deployment("a").stuck
    cluster.change(intent.end_maintenance, "m", "operator")
    assert not cluster.deployment("a").stuck


def test_withdrawing_allow_drops_ends_the_drops():
    cluster = with_a_thin_detour(programmable="h")
    assert drain(cluster, ["e"], allow_drops=True).state == "ready"
    cluster.wait(1)
    assert drain(cluster, ["e"]).state == "blocked"
    cluster.wait(1)
    dropped = packet_counts(cluster.leader.state)["a"]["no_path"]
    cluster.wait(2)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] == dropped > 0


def test_a_drain_whose_allow_drops_is_withdrawn_asks_for_a_switch_that_is_off():
    cluster = with_a_thin_detour(programmable="h")
    drain(cluster, ["e"], allow_drops=True)
    cluster.wiring.kill("e")
    cluster.wait(1)
    progress = drain(cluster, ["e"])
    assert progress.state == "blocked"
    assert "Power it on" in progress.blocked["e"][0].remedy
    cluster.wiring.start("e")
    cluster.until(lambda: not cluster.leader.state.current("a").routing.stranded)


def test_a_switch_that_restarts_is_loaded_before_traffic_makes_it_impossible_to_drain():
    cluster = Scenario(fabric("wh9 he9 hg9 wt1 te1", "hg", from_rack="w", to_rack="e"))
    build = cluster.build("a", "x")
    cluster.acknowledge("a", build, cluster.propose("a", build))
    cluster.settle()
    cluster.nodes_failed = True
    cluster.wiring.kill("h")
    cluster.wait(2)
    cluster.wiring.start("h")
    cluster.settle()
    assert cluster.situation.loaded("h")


def test_an_edit_is_refused_if_a_drain_leaves_its_registers_no_way_to_their_new_switch():
    cluster = Scenario(fabric("hm9 mg9", "hg", only_rack="hg"))
    build = cluster.build("a", "X", blocks=8, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build))
    cluster.settle()
    assert drain(cluster, ["m"]).state == "ready"
    [reason] = cluster.submit("a", "Y", blocks=8, copies=1).reasons
    assert "not handed over" in reason.message


def test_a_detour_goes_without_the_backups_that_a_switch_has_no_entries_for():
    """With m drained, the traffic of `a` crosses p, and could have a bypass only through the tiny t."""
    made = fabric("hm9 me9 hp9 pe9 ht9 te9", "h", from_rack="h", to_rack="e")
    tiny = replace(made.switches["t"], model=replace(FORWARDS_ONLY, name="tiny", route_entries=1))
    cluster = Scenario(replace(made, switches={**made.switches, "t": tiny}))
    cluster.deploy("a", "x", copies=1)
    [crossed] = cluster.leader.state.target(cluster.deployment("a")).carrying & {*"mp"}
    assert drain(cluster, [crossed]).state == "ready"
    assert "t" not in cluster.leader.state.current("a").routing.entries
    cluster.expect_nothing_lost()


def test_no_move_counts_on_a_detour_through_a_switch_that_broken_links_have_isolated():
    """With u cut off, s is the rack's last switch. It cannot be reprogrammed to take the copy from u."""
    cluster = Scenario(fabric("sh9 uh9 sg9 ug9 he9 ge9", "suh", from_rack="su", to_rack="e"))
    build = cluster.build("a", "x", blocks=9)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("s")))
    cluster.settle()
    cluster.note_failure()
    cluster.wiring.cut |= {frozenset(("u", other)) for other in cluster.fabric.neighbours["u"]}
    cluster.until(lambda: cluster.deployment("a").stuck, within_s=60)
    assert cluster.deployment("a").target == cluster.deployment("a").serving
