"""Changes of the fabric and restarts, step by step, with packets flowing all the while."""

from dataclasses import replace
from functools import partial

import pytest

from tasuki.errors import ConflictError
from tasuki.fabric import Endpoint, Fabric
from tasuki.rollout import AdminState, CallJob, RouteBatch, intent, maintenance_progress, reconciler
from tasuki.rollout.hardware import changes, machines, restarts
from tasuki.rollout.model.records import RESTART, ChangeStep, MachineRecord, unpack
from tasuki.rollout.operations import deadlines, rehearsed_changes
from tasuki.rollout.operations.rehearsed_changes import ChangeVerdict
from tasuki.rollout.registers import keeping
from tasuki.rollout.rehearsing.rollouts import Rehearsal
from tasuki.rollout.view.jobs import run_here
from tasuki.software import THIS_SOFTWARE
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.refits import RefittingWorld
from tests.simulator.tenants import MODEL
from tests.support.fabrics import without


class Refit(Scenario, RefittingWorld):
    """Its leader's term ends with each new fabric, so there are moments without one."""

    def until(self, reached, within_s: float = 60) -> None:
        super().until(lambda: self.leader and reached(), within_s)

    def ask_for(self, wanted: Fabric) -> ChangeVerdict:
        self.until(lambda: True)
        leader, ticket = self.leader, self.apply(wanted)
        self.until(lambda: ticket in leader.answers)
        return leader.answers[ticket]

    def change_to(self, wanted: Fabric) -> ChangeVerdict:
        verdict = self.ask_for(wanted)
        assert not verdict.reasons
        self.until(lambda: self.fabric == wanted and not self.leader.state.topology.change)
        return verdict

    def holders(self, name: str) -> set[str]:
        return {node for nodes in self.leader.state.current(name).routing.holders.values() for node in nodes}


@pytest.fixture
def cluster() -> Refit:
    cluster = Refit(small_clos(racks=1, spines=3))
    cluster.deploy("a", "Ab")
    return cluster


def test_a_retired_switch_hands_its_registers_over_before_it_is_stopped(cluster):
    gone = next(iter(sorted(cluster.holders("a"))))
    wanted = without(cluster.fabric, gone)
    assert cluster.change_to(wanted).moved == ("a",)
    cluster.expect_nothing_lost()
    assert gone not in cluster.wiring.processes
    assert gone not in {*cluster.leader.state.nodes, *cluster.leader.state.tallies}


@pytest.mark.parametrize("segment", ["x", "X"])
def test_replacing_every_switch_is_refused_only_if_a_register_has_no_way_to_the_new_ones(segment):
    cluster = Refit(fabric("ab9", "ab", from_rack="ab", to_rack="ab"))
    cluster.deploy("a", segment)
    wanted = fabric("cd9", "cd", from_rack="cd", to_rack="cd")
    if segment == "x":
        cluster.change_to(wanted)
    else:
        assert any("could not flip" in reason.message for reason in cluster.ask_for(wanted).reasons)
    cluster.expect_nothing_lost()


def test_no_edit_is_acknowledged_on_a_plane_that_its_register_cannot_reach():
    cluster = Scenario(fabric("ab9 cd9", "abcd", from_rack="abcd", to_rack="abcd"))
    build = cluster.build("a", "X", blocks=8)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("cd")))
    cluster.settle()
    cluster.deploy("a", "Y", blocks=8)
    cluster.expect_nothing_lost()


def test_a_dead_switch_and_a_dead_rack_can_be_retired():
    cluster = Refit(small_clos(spines=3))
    cluster.deploy("a", "ab", racks=(0, 1))
    for name in ("pod0-rack1", "pod0-agg0"):
        cluster.fail_node(name, "kill", 1000)
    cluster.wait(3)
    assert cluster.submit("a", "ab", racks=(0, 2)) is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.wait(1)
    cluster.change_to(without(cluster.fabric, "pod0-rack1", "pod0-agg0"))


def test_copies_leave_a_switch_before_it_shrinks(cluster):
    host = min(cluster.leader.state.target(cluster.deployment("a")).switches)
    switches = {
        **cluster.fabric.switches,
        host: replace(cluster.fabric.switches[host], model=replace(MODEL, name="relay", stages=0)),
    }
    assert cluster.change_to(replace(cluster.fabric, switches=switches)).moved == ("a",)
    assert cluster.wiring.processes[host].fabric.switches[host].model.stages == 0
    cluster.expect_nothing_lost()


def test_every_switch_gets_a_larger_model_and_nothing_moves(cluster):
    assert not cluster.change_to(small_clos(racks=1, spines=3, model=replace(MODEL, stages=4))).moved
    assert {
        p.fabric.switches[n].model.stages for n, p in cluster.wiring.processes.items() if "rack" not in n
    } == {4}
    cluster.expect_nothing_lost()


def test_traffic_leaves_a_link_before_it_is_slowed(cluster):
    a, b = max(load := cluster.leader.state.current("a").routing.load, key=load.get)
    links = tuple(replace(k, mbps=0.001) if {k.a, k.b} == {a, b} else k for k in cluster.fabric.links)
    assert cluster.change_to(replace(cluster.fabric, links=links)).moved == ("a",)
    cluster.expect_nothing_lost()


def test_a_slowed_link_that_only_a_detour_needs_is_refused():
    cluster = Refit(small_clos(racks=1, spines=1))
    cluster.deploy("a", "a")
    used = next(name for name in cluster.leader.state.current("a").routing.carrying if "spine" in name)
    cluster.change(intent.request_maintenance, "m", (used,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(used) is AdminState.DRAINED)
    is_other = lambda link: "spine" in link.b and link.b != used  # noqa: E731
    links = tuple(replace(link, mbps=0.001) if is_other(link) else link for link in cluster.fabric.links)
    assert cluster.ask_for(replace(cluster.fabric, links=links)).reasons


def test_a_rehearsal_leaves_traffic_on_a_drained_link_if_the_way_round_is_too_thin():
    """The traffic then still crosses the link's switches, so no move may count on reprogramming them."""
    present = with_a_thin_detour().situation
    asked = intent.request_maintenance(present, "m", (), "operator", allow_drops=False, links=[("e", "m")])
    at_rest = Rehearsal(changes.foreseen(replace(present, state=asked)), frozenset())
    assert {reason.code for reason in at_rest.harm_of_draining("m")} == {"link_capacity"}


def test_a_switch_that_the_same_change_leaves_as_the_only_way_cannot_get_another_model():
    cluster = Refit(small_clos(racks=1))
    cluster.deploy("a", "a")
    wanted = without(small_clos(racks=1, model=replace(MODEL, stages=4)), "plane0-spine0", "plane0-spine1")
    assert "must restart" in cluster.ask_for(wanted).reasons[0].message
    assert cluster.leader.state.topology is None


def with_a_larger(made: Fabric, switch: str) -> Fabric:
    larger = replace(made.switches[switch], model=replace(MODEL, name="larger", stages=4))
    return replace(made, switches={**made.switches, switch: larger})


@pytest.mark.parametrize(
    ("links", "programmable", "code"),
    [("wm9 me9 ws9 se9", "m", "no_path"), ("wm9 me9 ws1 se1", "w", "link_capacity")],
    ids=["an only copy", "a thin detour"],
)
def test_a_switch_that_could_never_be_drained_cannot_get_another_model(links, programmable, code):
    cluster = Refit(fabric(links, programmable, from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    reason = cluster.ask_for(with_a_larger(cluster.fabric, "m")).reasons[0]
    assert (reason.code, reason.subjects) == (code, ("m",))
    assert cluster.leader.state.topology is None


def test_the_host_of_an_only_copy_gets_another_model_if_the_same_change_adds_a_switch_for_that_copy():
    cluster = Refit(fabric("wm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    cluster.change_to(with_a_larger(fabric("wm9 me9 ws9 se9", "ms", from_rack="w", to_rack="e"), "m"))
    cluster.expect_nothing_lost()


def test_the_dry_run_of_a_drain_does_without_the_links_that_it_names(cluster):
    rack = min(cluster.fabric.endpoints)
    first, second = cluster.fabric.endpoints[rack].switches
    spine = next(name for name in cluster.fabric.switches if "spine" in name)
    forecast = cluster.answer(
        cluster.leader.ask(
            reconciler.DryRunDrain("m", (second, spine), False, ((rack, first),)), lambda _: None
        )
    )
    assert forecast.drained == (spine,)
    assert forecast.blocked[second][0].code == "no_path"


def test_an_edit_must_fit_the_fabric_that_is_coming(cluster):
    spare = Endpoint("spare", ("pod0-leaf0", "pod1-leaf0"))
    cluster.change_to(replace(cluster.fabric, endpoints={**cluster.fabric.endpoints, "spare": spare}))
    first = cluster.fabric
    cluster.out_of_reach.add("pod0-rack0")  # It keeps the change from ending.
    assert not cluster.ask_for(without(first, "spare")).reasons
    cluster.until(
        lambda: cluster.leader.state.topology.is_under_way and not cluster.leader.reconciler.is_superseded
    )
    assert "new fabric lacks" in cluster.submit("b", "a", racks=(0, 2)).reasons[0].message


def test_a_change_is_undone_by_applying_the_present_fabric_and_no_third_one_gets_in(cluster):
    first = cluster.fabric
    wanted = without(small_clos(racks=1, spines=4), min(cluster.holders("a")))
    assert not cluster.ask_for(wanted).reasons
    cluster.until(lambda: cluster.fabric != first)
    assert cluster.leader.state.topology.change.step is ChangeStep.MOVING
    assert isinstance(cluster.ask_for(small_clos(racks=1)), ConflictError)
    cluster.change_to(first)
    cluster.expect_nothing_lost()
    assert unpack(cluster.leader.state.topology.present) == first
    assert changes.waiting_for(cluster.situation) is None
    assert cluster.wiring.processes.keys() == first.neighbours.keys()


def test_an_upgrade_moves_an_only_copy_and_loses_nothing():
    cluster = Refit(small_clos(racks=1))
    cluster.deploy("a", "Ab", copies=1)
    cluster.inherited = {p.boot for name, p in cluster.wiring.processes.items() if "rack" not in name}
    cluster.until(lambda: cluster.inherited.isdisjoint(p.boot for p in cluster.wiring.processes.values()))
    cluster.expect_nothing_lost()
    assert not cluster.leader.state.maintenance


def test_an_upgrade_ends_no_switch_whose_cells_their_next_holder_has_not_confirmed():
    cluster = Refit(small_clos(pods=3))
    cluster.deploy("a", "X")
    cluster.wait(1)
    owner, standby = cluster.leader.state.current("a").routing.holders["a:r0"]
    first, spare = (cluster.wiring.processes[name] for name in (owner, standby))
    cluster.inherited = {spare.boot}
    cluster.until(lambda: cluster.wiring.processes.get(standby, spare) is not spare)
    cluster.inherited = {first.boot}  # It drains before the standby is in any route again.
    cluster.until(lambda: keeping.is_keeper(cluster.situation, owner))
    cluster.wiring.processes[standby].paused = True
    for _ in range(round(1 / cluster.tick_s)):
        cluster.tick(lambda: None)
        is_ended = cluster.leader.state.node(owner).ended_boot == first.boot
        assert not (is_ended and keeping.is_keeper(cluster.situation, owner))
    assert cluster.wiring.processes[owner] is first
    cluster.wiring.processes[standby].paused = False
    cluster.until(lambda: cluster.wiring.processes.get(owner, first) is not first)


def test_an_upgrade_restarts_a_deployments_racks_one_at_a_time_and_not_in_a_flip():
    def ordered(situation) -> set[str]:
        boots = {rack: situation.state.node(rack).boot for rack in racks}
        restarts.restart_racks(
            situation, MachineRecord(THIS_SOFTWARE, outdated=boots, changed_s=situation.now_s)
        )
        return set(situation.state.nodes.restarting)

    cluster = Refit(small_clos())
    cluster.deploy("a", "x")
    racks = {port.endpoint for port in cluster.build("a", "x").chain.service.ports}
    at_rest = cluster.situation.draft()
    assert ordered(at_rest) == ordered(at_rest) == {min(racks)}
    cluster.submit("a", "y")
    cluster.until(lambda: len(cluster.leader.state.generations_of("a")) > 1)
    assert not ordered(cluster.situation.draft())


def test_an_upgrade_waits_for_a_rack_that_buffers_packets_and_says_so():
    cluster = Refit(small_clos())
    cluster.deploy("a", "x")
    rack = min(cluster.fabric.endpoints)
    switches = [cluster.wiring.processes[name] for name in cluster.fabric.neighbours[rack]]
    for switch in switches:
        switch.paused = True
    cluster.wait(5)
    situation = cluster.situation.draft()
    machine = MachineRecord(THIS_SOFTWARE, outdated={rack: situation.state.node(rack).boot}, has_turn=True)
    situation.state.machines["m0"] = machine
    restarts.restart_racks(situation, machine)
    assert not situation.state.nodes.restarting
    assert machines.waiting_for(situation, "m0") == f"a path for the packets of a that {rack} buffers"
    for switch in switches:
        switch.paused = False
    cluster.settle()
    restarts.restart_racks(situation := cluster.situation.draft(), machine)
    assert situation.state.nodes.restarting.keys() == {rack}


def test_undoing_a_shrink_before_any_restart_gives_no_switch_the_small_model(cluster):
    first = cluster.fabric
    host = min(cluster.leader.state.target(cluster.deployment("a")).switches)
    relay = replace(first.switches[host], model=replace(MODEL, name="relay", stages=0))
    assert not cluster.ask_for(replace(first, switches={**first.switches, host: relay})).reasons
    cluster.until(lambda: cluster.fabric != first)
    assert not cluster.ask_for(first).moved
    assert cluster.leader.state.topology.installed().switches[host].model.stages == MODEL.stages
    cluster.until(lambda: cluster.fabric == first)
    cluster.expect_nothing_lost()


def test_a_failure_that_has_just_cut_a_deployment_off_gets_no_change_refused(cluster):
    with cluster.stalled():
        for name in cluster.fabric.endpoints["pod0-rack0"].switches:
            cluster.fail_node(name, "kill", 5)
        cluster.wait(1)
    wanted = replace(cluster.fabric, mtu_bytes=9000)
    homes = {name: cluster.homes[name] for name in wanted.neighbours}
    decide = partial(
        changes.begin, wanted=wanted, author="operator", homes=homes, wait_of=deadlines.of_the_change
    )
    trying = rehearsed_changes.rehearse_and_commit(lambda: cluster.situation, None, decide, dry=True)
    assert not run_here(trying, cluster.network).reasons


def test_an_upgrade_that_waits_for_a_racks_last_switch_does_not_hold_up_the_retirement_of_its_twin(cluster):
    staying, leaving = cluster.fabric.endpoints["pod0-rack0"].switches
    wanted = without(cluster.fabric, leaving)
    cluster.change(intent.request_maintenance, "m", (leaving,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(leaving) is AdminState.DRAINED)
    cluster.inherited = {cluster.wiring.processes[staying].boot}
    cluster.until(lambda: RESTART in cluster.leader.state.maintenance)
    assert cluster.submit("a", "Ab", pps=2000) is None
    cluster.wait(2)
    cluster.change_to(wanted)


def with_tables_on_one_leaf_of_each_rack() -> Refit:
    """Deployment a is on w. Its next version fits only e, which can be drained while f serves its rack."""
    made = fabric("vs9 ws9 es9 fs9 vt9 wt9 et9 ft9", "we", from_rack="vw", to_rack="ef")
    cluster = Refit(made)
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("e")))
    cluster.settle()
    return cluster


def give_up_the_uplink_of_f(cluster: Refit, how: str) -> int:
    if how == "retire":
        endpoints = {**cluster.fabric.endpoints, "to_rack": Endpoint("to_rack", ("e",))}
        return cluster.apply(replace(cluster.fabric, endpoints=endpoints))
    options = {"name": "link", "switches": (), "author": "operator", "allow_drops": False}
    return cluster.refit(partial(intent.request_maintenance, links=[("f", "to_rack")], **options))


@pytest.mark.parametrize("how", ["drain", "retire"])
@pytest.mark.parametrize("is_during_the_rehearsal", [False, True])
def test_a_link_is_not_given_up_if_a_paused_version_needs_it_to_go_live(how, is_during_the_rehearsal):
    cluster = with_tables_on_one_leaf_of_each_rack()
    cluster.change(intent.pause, "a", "tenant", paused=True)
    slow = SlowJobs(cluster, lambda job: isinstance(job, CallJob))
    if is_during_the_rehearsal:
        ticket = give_up_the_uplink_of_f(cluster, how)
        cluster.until(lambda: slow.held)
    assert cluster.submit("a", "y", blocks=9, copies=1) is None
    slow.finish()
    if not is_during_the_rehearsal:
        ticket = give_up_the_uplink_of_f(cluster, how)
    leader = cluster.leader
    cluster.until(lambda: ticket in leader.answers)
    assert [reason.code for reason in leader.answers[ticket].reasons] == ["paused"]
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


@pytest.mark.parametrize("how", ["drain", "retire"])
def test_a_link_is_given_up_once_the_rollout_that_needs_it_has_finished(how):
    cluster = with_tables_on_one_leaf_of_each_rack()
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    assert cluster.submit("a", "y", blocks=9, copies=1) is None
    leader, ticket = cluster.leader, give_up_the_uplink_of_f(cluster, how)
    cluster.wait(7)
    assert ticket not in leader.answers
    slow.finish()
    cluster.until(lambda: ticket in leader.answers)
    assert not leader.answers[ticket].reasons
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_an_edit_is_not_acknowledged_if_it_needs_a_link_that_a_granted_change_will_retire():
    cluster = with_tables_on_one_leaf_of_each_rack()
    cluster.change(intent.pause, "a", "tenant", paused=True)
    cluster._report = lambda machine: None  # The change waits for its new rack to be started.
    endpoints = {name: Endpoint(name, ("e",)) for name in ("to_rack", "unused_rack")}
    wanted = replace(cluster.fabric, endpoints={**cluster.fabric.endpoints, **endpoints})
    assert not cluster.ask_for(wanted).reasons
    assert cluster.submit("a", "y", blocks=9, copies=1).reasons[0].code == "no_path"


def drain(cluster: Refit, switch: str) -> str:
    """Ask for a switch, and say how that is decided."""

    def state() -> str:
        return maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"]).state

    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: state() != "draining")
    return state()


def test_a_change_of_model_waits_for_the_maintenance_of_its_twin_and_is_not_refused():
    cluster = Refit(fabric("vs9 ws9 es9 fs9", "s", from_rack="vw", to_rack="ef"))
    cluster.deploy("a", "x", copies=1)
    assert drain(cluster, "f") == "ready"
    wanted = with_a_larger(cluster.fabric, "e")
    assert not cluster.ask_for(wanted).reasons
    cluster.until(lambda: (wait := changes.waiting_for(cluster.situation)) and wait.reasons)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: cluster.fabric == wanted and not cluster.leader.state.topology.change)
    cluster.expect_nothing_lost()


def needing_g_once_f_has_no_uplink(need: str) -> tuple[Refit, Fabric]:
    """Return a cluster whose traffic or paused version can do without f's uplink or g, and not both."""
    uplinks = "efg" if need == "paused" else "fg"
    links = "vs9 ws9 es9 fs9 gs9 vt9 wt9 et9 ft9 gt9"
    cluster = Refit(fabric(links, "we", from_rack="vw", to_rack=uplinks))
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("e")))
    cluster.settle()
    if need == "paused":
        cluster.change(intent.pause, "a", "tenant", paused=True)
        assert cluster.submit("a", "y", blocks=9, copies=1) is None
    racks = {"to_rack": uplinks.replace("f", ""), "unused_rack": "e"}
    endpoints = {name: Endpoint(name, tuple(switches)) for name, switches in racks.items()}
    return cluster, replace(cluster.fabric, endpoints={**cluster.fabric.endpoints, **endpoints})


@pytest.mark.parametrize("need", ["traffic", "paused"])
def test_a_drain_is_blocked_if_a_change_that_is_starting_counts_on_its_switch(need):
    cluster, wanted = needing_g_once_f_has_no_uplink(need)
    present = cluster.fabric
    cluster._report = lambda machine: None  # The change waits for its new rack to be started.
    assert not cluster.ask_for(wanted).reasons
    assert drain(cluster, "g") == "blocked"
    assert not cluster.ask_for(present).reasons
    cluster.until(lambda: cluster.situation.admin_state("g") is AdminState.DRAINED, within_s=5)


@pytest.mark.parametrize("need", ["traffic", "paused"])
def test_a_change_is_refused_if_a_switch_that_it_counts_on_was_granted_during_its_rehearsal(need):
    cluster, wanted = needing_g_once_f_has_no_uplink(need)
    slow = SlowJobs(cluster, lambda job: isinstance(job, CallJob))
    leader, ticket = cluster.leader, cluster.apply(wanted)
    cluster.until(lambda: slow.held)
    assert drain(cluster, "g") == "ready"
    slow.finish()
    cluster.until(lambda: ticket in leader.answers)
    assert leader.answers[ticket].reasons


@pytest.mark.parametrize("limits", [{"stages": 4}, {"route_entries": 500}], ids=["larger", "smaller"])
def test_a_paused_version_that_takes_the_room_of_the_last_gets_no_model_refused(limits):
    links = "vs9 ws9 es9 fs9 vt9 wt9 et9 ft9"
    cluster = Refit(fabric(links, "st", from_rack="vw", to_rack="ef"))
    cluster.deploy("a", "x", blocks=9)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "y", blocks=9) is None
    assert all(copy.evicts for _, copy in cluster.leader.state.target(cluster.deployment("a")).copies())
    switches = dict(cluster.fabric.switches)
    for name in "st":
        switches[name] = replace(switches[name], model=replace(switches[name].model, name="new", **limits))
    assert not cluster.change_to(replace(cluster.fabric, switches=switches)).moved
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.expect_nothing_lost()


def test_a_blocked_change_holds_up_no_restart_of_the_control_plane():
    """A rotation of secrets needs those. The machine's switch, whose model is outdated, still waits."""
    cluster = Refit(small_clos(racks=1, spines=1))
    cluster._undo_if_blocked = lambda: None  # The simulated operator would do so at a random time.
    cluster.deploy("a", "a")
    retired, failed = sorted(name for name in cluster.fabric.switches if "spine" in name)
    assert not cluster.ask_for(without(cluster.fabric, retired)).reasons
    cluster.fail_node(failed, "kill", 1000)
    cluster.wait(5)
    outdated = {"pod0-agg0": cluster.leader.state.node("pod0-agg0").boot}

    cluster.change(
        machines.hear, "z", machines.SupervisorReport(THIS_SOFTWARE, 0, outdated | {"store-0": "old"})
    )
    cluster.wait(2)
    assert cluster.leader.state.topology.change.step is ChangeStep.MOVING
    assert machines.orders(cluster.situation, "z") == {"store-0": "old"}
    assert not restarts.due(cluster.situation)
    cluster.change(machines.hear, "z", machines.SupervisorReport(THIS_SOFTWARE, 0, outdated))
    cluster.until(lambda: not cluster.leader.state.machines["z"].has_turn, within_s=2)


@pytest.mark.parametrize("is_upgrading", [False, True])
def test_a_switch_that_cannot_be_drained_holds_up_no_restart_of_the_control_plane(is_upgrading):
    def ordered() -> list[set[str]]:
        return [{"store-0", "store-1"} & machines.orders(situation, name).keys() for name in "ab"]

    situation = Refit(small_clos(racks=1, spines=1)).situation.draft()
    known, switch = situation.state.machines, {"pod0-agg0": "old"}
    known.clear()
    known["a"] = MachineRecord(THIS_SOFTWARE, 0, switch | {"store-0": "old"}, is_upgrading, has_turn=True)
    known["b"] = MachineRecord(THIS_SOFTWARE, 0, {"store-1": "old"}, is_upgrading)
    assert ordered() == [set() if is_upgrading else {"store-0"}, set()]
    known["a"] = replace(known["a"], outdated=switch)
    machines.advance(situation)
    assert ordered() == [set(), set() if is_upgrading else {"store-1"}]
    known["a"] = replace(known["a"], outdated=switch | {"store-0": "old"})  # The rotation's next step.
    machines.advance(situation)
    assert ordered() == [set(), set() if is_upgrading else {"store-1"}]
    known["b"] = replace(known["b"], outdated={})
    machines.advance(situation)
    assert ordered() == [set() if is_upgrading else {"store-0"}, set()]
