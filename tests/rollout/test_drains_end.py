"""Every drain comes to be ready or blocked, and what serves is moved whatever becomes of a later version."""

import itertools
from dataclasses import replace

import pytest

from tasuki.errors import InputError, UnavailableError
from tasuki.rollout import DEFAULT_POLICY, SituationJob, hosts_of, intent, maintenance_progress, reconciler
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_maintenance import drain
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.tenants import MODEL


def ask_for(cluster: Scenario, name: str, switches, *, allow_drops: bool = False) -> None:
    cluster.change(intent.request_maintenance, name, tuple(switches), "operator", allow_drops=allow_drops)


def progress_of(cluster: Scenario, name: str):
    return maintenance_progress(cluster.situation, cluster.leader.state.maintenance[name])


def on_one_path() -> Scenario:
    cluster = Scenario(fabric("wa9 ab9 be9", "w", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    return cluster


def kill_for_good(cluster: Scenario, node: str) -> None:
    cluster.nodes_failed = True
    cluster.wiring.kill(node)


def fail_jobs(cluster: Scenario, error_for) -> None:
    """Each job for which `error_for` gives an exception ends with that."""
    solve = cluster.leader._solve
    cluster.leader._solve = lambda job: error_for(job) or solve(job)


def test_a_drain_without_allow_drops_is_not_granted_on_account_of_another_drains_allow_drops():
    cluster = on_one_path()
    ask_for(cluster, "with drops", "a", allow_drops=True)
    cluster.until(lambda: progress_of(cluster, "with drops").state == "ready")
    assert drain(cluster, "b").state == "blocked"
    cluster.change(intent.end_maintenance, "with drops", "operator")
    cluster.until(lambda: not cluster.leader.state.current("a").routing.stranded, within_s=10)


def test_a_blocked_drain_that_is_asked_for_again_is_blocked_again():
    cluster = on_one_path()
    cluster.send_packets = lambda: None
    cluster.wait(2)
    for _ in range(3):
        assert drain(cluster, "a").state == "blocked"
        cluster.wait(2)
        cluster.change(intent.end_maintenance, "m", "operator")
        cluster.wait(2)


def test_what_a_failed_step_has_tried_is_tried_again():
    cluster = on_one_path()
    cluster.wait(2)
    errors = iter([UnavailableError("A solver process died.")])
    cluster.leader.contain = lambda error: None
    fail_jobs(cluster, lambda job: isinstance(job, SituationJob) and next(errors, None))
    assert drain(cluster, "abe").state == "blocked"


@pytest.mark.parametrize("error", [InputError("It takes too long."), UnavailableError("A solver died.")])
def test_a_move_that_keeps_failing_does_not_hold_a_drain(error):
    cluster = Scenario(policy=replace(DEFAULT_POLICY, stalled_after_s=3))
    cluster.deploy("a", "x")
    cluster.leader.contain = lambda error: None
    fail_jobs(cluster, lambda job: isinstance(job, SituationJob) and not job.is_the_planners and error)
    host = hosts_of(cluster.situation, cluster.deployment("a"))[0]
    drain(cluster, [host])
    assert cluster.deployment("a").stuck
    del cluster.leader._solve
    cluster.until(lambda: host not in hosts_of(cluster.situation, cluster.deployment("a")))


def with_an_edit_that_fits_only_m() -> Scenario:
    made = fabric("wh9 he9 ws9 se9 wm9 me9 we9", "hsm", from_rack="w", to_rack="e")
    large = replace(made.switches["m"], model=replace(MODEL, name="large", stages=4, reprogram_ms=2000))
    cluster = Scenario(replace(made, switches={**made.switches, "m": large}))
    build = cluster.build("a", "x", copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("sm")))
    cluster.settle()
    assert cluster.submit("a", "y", blocks=20, copies=1) is None
    cluster.until(lambda: cluster.wiring.processes["m"].loading)
    kill_for_good(cluster, "m")
    return cluster


def test_the_version_that_serves_is_rebuilt_behind_an_edit_that_waits_for_a_dead_switch():
    cluster = with_an_edit_that_fits_only_m()
    cluster.wait(2)
    kill_for_good(cluster, "h")
    cluster.until(lambda: hosts_of(cluster.situation, cluster.deployment("a")) == ["s"])
    assert not cluster.leader.state.current("a").routing.stranded
    cluster.wiring.start("m")
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_the_drain_of_a_dead_switch_that_an_edit_needs_is_blocked_and_says_so(has_restarted):
    cluster = with_an_edit_that_fits_only_m()
    if has_restarted:
        cluster.wiring.start("m")
        cluster.wait(0.5)
        cluster.wiring.kill("m")
    cluster.wait(1)
    [reason] = drain(cluster, "m", allow_drops=True).blocked["m"]
    assert reason.subjects == ("a",)
    cluster.wiring.start("m")
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")


def test_an_edit_that_waits_for_a_dead_rack_does_not_hold_a_drain():
    cluster = Scenario()
    cluster.deploy("a", "X")
    host = hosts_of(cluster.situation, cluster.deployment("a"))[0]
    kill_for_good(cluster, sorted(cluster.fabric.endpoints)[1])
    cluster.wait(2)
    assert cluster.submit("a", "X", racks=(0, -1, 1)) is None
    assert drain(cluster, [host], allow_drops=True).state == "ready"
    assert len(set(hosts_of(cluster.situation, cluster.deployment("a"))) - {host}) == 2


@pytest.mark.parametrize("also_pauses", [False, True])
def test_a_tenant_who_keeps_editing_does_not_hold_a_drain(also_pauses):
    cluster = Scenario(small_clos(pods=3, model=replace(MODEL, reprogram_ms=1000)))
    cluster.deploy("a", "x", blocks=1)
    host = hosts_of(cluster.situation, cluster.deployment("a"))[0]
    ask_for(cluster, "m", [host])
    for turn in itertools.count():
        assert turn < 40
        cluster.send_version("a", cluster.build("a", chr(0x4E00 + turn), blocks=1))
        if also_pauses:
            cluster.change(intent.pause, "a", "tenant", paused=bool(turn % 2))
        cluster.wait(0.3)
        if progress_of(cluster, "m").state == "ready":
            break
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.expect_nothing_lost()


@pytest.mark.parametrize(("more_links", "expected"), [("", ()), ("hd9 de9", ("n",))])
def test_a_dry_run_foretells_whether_a_move_can_be_rolled_out(more_links, expected):
    """Deployment b is on n, and fits only m otherwise. That cannot be drained unless d gives a way round."""
    cluster = with_a_thin_detour(f"en9 {more_links}", programmable="hmn")
    build = cluster.build("b", "x", racks=(-1, -1), copies=1)
    cluster.acknowledge("b", build, cluster.propose("b", build, frozenset("hm")))
    cluster.settle()
    foretold = cluster.answer(cluster.leader.ask(reconciler.DryRunDrain("m", ("n",), allow_drops=False)))
    assert foretold.drained == drain(cluster, "n").drained == expected


@pytest.mark.parametrize("allow_drops", [False, True])
def test_a_move_that_cannot_flip_beside_a_silent_rack_holds_up_no_drain_and_no_edit(allow_drops):
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.out_of_reach.add(min(cluster.fabric.endpoints))
    cluster.wait(3)
    ask_for(cluster, "m", hosts_of(cluster.situation, cluster.deployment("a"))[:1], allow_drops=allow_drops)
    cluster.until(lambda: progress_of(cluster, "m").state != "draining", within_s=60)
    assert cluster.submit("a", "x", entries="new") is None
    cluster.out_of_reach.clear()
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")


def test_a_drain_ends_though_it_leaves_the_new_owner_of_a_register_with_no_traffic():
    cluster = Scenario(fabric("hg9 gt9", "hg", only_rack="h"))
    build = cluster.build("a", "X")
    cluster.acknowledge("a", build, cluster.propose("a", build))
    cluster.settle()
    assert drain(cluster, "h", allow_drops=True).state == "ready"


def test_an_edit_of_entries_does_not_wait_for_a_spare_copy_that_a_failure_keeps_from_being_loaded():
    """Once d is dead, only g has room for a's second copy, and g cannot be drained: it has b's last."""
    cluster = Scenario(fabric("wd9 de9 wg9 ge9 wh9 he9", "dgh", from_rack="w", to_rack="e"))
    for name, avoid, blocks in (("b", "h", 3), ("a", "g", 7)):
        build = cluster.build(name, "x", blocks=blocks, pps=1)
        cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(avoid)))
        cluster.settle()
    kill_for_good(cluster, "d")
    cluster.wait(12)
    assert cluster.submit("a", "x", blocks=7, pps=1, entries="new") is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2, within_s=5)
    cluster.wiring.start("d")
    cluster.settle()


def test_the_version_that_serves_is_not_moved_as_if_the_stalled_edit_behind_it_had_gone_live():
    """Both edits wait for a dead rack. Version 1 of a would fit s, but only once b had left that."""
    links = "wh9 he9 wm9 me9 ws9 se9 wn9 ne9 we9"
    cluster = Scenario(fabric(links, "hmns", a_rack="w", b_rack="e", c_rack="e"))
    for name, others in (("b", "hmn"), ("a", "mns")):
        build = cluster.build(name, "x", blocks=9, copies=1, racks=(0, 1))
        cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(others)))
        cluster.settle()
    kill_for_good(cluster, "c_rack")
    cluster.wait(2)
    for name in "ab":
        assert cluster.submit(name, "y", blocks=9, copies=1, racks=(0, 2)) is None
    cluster.wait(2)
    assert [cluster.deployment(name).live_version for name in "ab"] == [1, 1]
    ask_for(cluster, "m", "h")
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=20)


def test_a_drain_is_decided_while_the_first_placement_of_a_move_takes_minutes():
    cluster = Scenario(policy=replace(DEFAULT_POLICY, stalled_after_s=3))
    cluster.deploy("a", "x")
    slow = SlowJobs(cluster, lambda job: isinstance(job, SituationJob) and not job.is_the_planners)
    host = hosts_of(cluster.situation, cluster.deployment("a"))[0]
    assert drain(cluster, [host]).state == "ready"
    slow.finish()
    cluster.until(lambda: host not in hosts_of(cluster.situation, cluster.deployment("a")))
    assert not cluster.deployment("a").stuck
    cluster.expect_nothing_lost()


def test_a_drain_says_that_it_waits_for_a_rack_out_of_reach_which_has_heard_of_no_new_routes():
    cluster = Scenario(fabric("wt9 th9 he9", "h", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    cluster.out_of_reach.add("from_rack")
    kill_for_good(cluster, "h")
    cluster.wait(4)
    ask_for(cluster, "m", "t", allow_drops=True)
    cluster.until(lambda: progress_of(cluster, "m").state != "draining")
    assert progress_of(cluster, "m").blocked["t"][0].subjects == ("a", "t", "from_rack")
    cluster.out_of_reach.clear()
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_move_ahead_of_the_target_that_waits_for_a_silent_rack_holds_up_no_drain_and_no_edit(is_paused):
    cluster = Scenario(fabric("wh9 he9 wm9 me9 ws9 se9 we9", "hms", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, copies=1)
    cluster.out_of_reach.add("from_rack")
    cluster.wait(3)
    cluster.change(intent.pause, "a", "tenant", paused=is_paused)
    assert cluster.submit("a", "y", blocks=9, copies=1) is None
    ask_for(cluster, "m", hosts_of(cluster.situation, cluster.deployment("a")))
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=20)
    assert cluster.submit("a", "y", blocks=9, copies=1, entries="new") is None
    cluster.out_of_reach.clear()
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 3)
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")
