"""No program is blamed for a failure, and a drain's dry run sees past the work that is under way."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.rollout import Receipt, reconciler
from tasuki.rollout.admitting.submissions import Requester, Submission
from tasuki.rollout.operations.forecast import DrainForecast, forecast_drain
from tasuki.rollout.view.jobs import run_here
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_only_copies import TINY, spines
from tests.simulator.tenants import MODEL


def send(cluster: Scenario, name: str, segments: str, **options) -> object:
    return cluster.answer(cluster.send_version(name, cluster.build(name, segments, **TINY | options)))


def deploy_on(cluster: Scenario, name: str, segments: str, hosts: str) -> None:
    build = cluster.build(name, segments, **TINY)
    cluster.acknowledge(
        name,
        build,
        cluster.propose(name, build, frozenset("fgh") - set(hosts)),
    )


def sharing_f() -> Scenario:
    cluster = spines("fgh")
    deploy_on(cluster, "a", "x", "fg")
    deploy_on(cluster, "b", "x", "fh")
    cluster.settle()
    return cluster


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_an_edit_waits_for_the_switches_that_a_short_failure_has_blocked(failure):
    cluster = sharing_f()
    cluster.fail_node("f", failure, 4)
    cluster.until(lambda: "f" in cluster.situation.observed.down)
    assert isinstance(send(cluster, "a", "y"), Receipt)
    cluster.until(lambda: cluster.leader.state.nodes.blocked)
    assert isinstance(send(cluster, "a", "z"), Receipt)
    cluster.settle()


def beside_a_long_failure() -> Scenario:
    cluster = spines("fg")
    cluster.deploy("a", "x", **TINY)
    cluster.fail_node("f", "kill", 12)
    cluster.until(lambda: "f" in cluster.situation.switches_to_avoid())
    return cluster


@pytest.mark.parametrize("name", ["a", "b"])
def test_a_version_that_needs_the_room_of_a_switch_long_lost_is_told_so(name):
    cluster = beside_a_long_failure()
    reason = send(cluster, name, "y").reasons[0]
    assert (reason.code, reason.message) == ("out_of_reach", f"{name} fits only once f can be reached.")
    cluster.wait(5)
    cluster.deploy(name, "y", **TINY)


def test_a_version_that_would_not_fit_after_the_healing_either_does_not_blame_the_failure():
    refusal = send(beside_a_long_failure(), "b", "y", blocks=10)
    assert "out_of_reach" not in {reason.code for reason in refusal.reasons}


def test_a_plan_says_that_only_a_failure_is_in_the_way():
    cluster = beside_a_long_failure()
    build, answers = cluster.build("b", "y", **TINY), []
    document = cluster.new_document("b", build)
    submission = Submission("b", build.chain.service, document, Requester("tenant"), "b")
    cluster.leader.ask(reconciler.DryRun(submission), answers.append)
    cluster.until(lambda: answers)
    assert answers[0].reasons[0].code == "out_of_reach"


def test_an_edit_is_not_refused_as_no_path_for_the_copy_that_a_silent_switch_never_loaded():
    cluster = spines("fgh", h=replace(MODEL, name="slight", sram_blocks_per_stage=2))
    build = cluster.build("b", "x", blocks=3, pps=10)
    placement = cluster.propose("b", build)
    cluster.fail_node("f", "pause", 60)
    cluster.until(lambda: "f" in cluster.situation.observed.down)
    cluster.acknowledge("b", build, placement)
    cluster.until(lambda: cluster.deployment("b").stuck and cluster.deployment("b").serving)
    answer = send(cluster, "a", "x")
    assert isinstance(answer, UnavailableError), answer
    assert "once f can be reached" in str(answer)


def dry_run(cluster: Scenario, *switches: str, allow_drops: bool = False) -> DrainForecast:
    return run_here(
        forecast_drain(cluster.situation, "m", switches, allow_drops=allow_drops), cluster.network
    )


@pytest.mark.parametrize("under_way", ["deletion", "edit", "first version"])
def test_a_dry_run_does_not_call_a_switch_blocked_for_work_that_is_under_way(under_way):
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.deploy("b", "x")
    if under_way == "deletion":
        cluster.change(cluster.delete, cluster.leader, "a")
    else:
        cluster.submit("a" if under_way == "edit" else "c", "Zw")
    for switch in cluster.fabric.switches:
        foreseen = dry_run(cluster, switch)
        assert (foreseen.drained, foreseen.blocked) == ((switch,), {})


def test_a_dry_run_just_after_a_deletion_frees_the_only_uplink_of_its_rack():
    cluster = Scenario(fabric("wf99 fe99 wg99 ge99", "fg", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x")
    assert dry_run(cluster, "w").blocked["w"][0].code == "no_path"
    cluster.change(cluster.delete, cluster.leader, "a")
    assert dry_run(cluster, "w").drained == ("w",)


def test_a_dry_run_beside_an_edit_says_why_a_switch_that_waits_for_it_would_be_blocked():
    made = fabric("wf99 fe99 wg99 ge99 wh99 he99", "wfgh", from_rack="w", to_rack="e")
    cluster = Scenario(made)
    for segments, others in (("x", "gh"), ("y", "wf")):
        build = cluster.build("a", segments)
        cluster.settle()
        cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(others)))
    assert dry_run(cluster, "w").blocked["w"][0].code == "no_path"
