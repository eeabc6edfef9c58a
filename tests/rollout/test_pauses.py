"""A pause holds back a new version, and neither a repair nor a drain."""

from dataclasses import replace

import pytest

from tasuki.errors import ConflictError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import hosts_of, intent, maintenance_progress
from tests.rollout.scenario import Scenario, small_clos

each_case = pytest.mark.parametrize(
    ("serving", "waiting"), [("x", None), ("x", "y"), ("xy", "xz"), ("X", None), ("X", "Y")]
)


def paused_cluster(serving: str, waiting: str | None) -> Scenario:
    cluster = Scenario(small_clos(pods=3, spines=3))
    cluster.deploy("a", serving)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    if waiting:
        assert cluster.submit("a", waiting) is None
    return cluster


def hosts(cluster: Scenario) -> set[str]:
    return set(hosts_of(cluster.situation, cluster.deployment("a")))


def first_copies(cluster: Scenario) -> list[str]:
    serving = cluster.leader.state.release(cluster.deployment("a").serving)
    return [copy.switch for copy in serving.placement.copies[0]]


def resume(cluster: Scenario) -> None:
    assert cluster.deployment("a").live_version == 1
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)


@each_case
def test_a_paused_deployment_outlives_all_its_first_hosts(serving, waiting):
    cluster = paused_cluster(serving, waiting)
    for switch in first_copies(cluster):
        cluster.wiring.kill(switch)
        cluster.wait(20)
        assert switch not in hosts(cluster)
    first = len(cluster.promises.packets)
    cluster.wait(3)
    sent = cluster.promises.packets[first:]
    resume(cluster)
    cluster.wait(1)
    assert sent
    assert all(packet.delivered for packet in sent)


@each_case
def test_a_paused_deployment_makes_way_for_a_drain(serving, waiting):
    cluster = paused_cluster(serving, waiting)
    cluster.change(
        intent.request_maintenance, "m", tuple(first_copies(cluster)), "operator", allow_drops=False
    )
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state == "ready")
    resume(cluster)
    cluster.expect_nothing_lost()


def test_the_room_of_a_version_that_is_held_back_moves_off_drained_switches_too():
    cluster = paused_cluster("x", "y")

    def reserved() -> set[str]:
        return set(cluster.leader.state.target(cluster.deployment("a")).switches)

    drained = reserved()
    cluster.change(intent.request_maintenance, "m", tuple(sorted(drained)), "operator", allow_drops=False)
    cluster.until(lambda: reserved().isdisjoint(drained))
    resume(cluster)
    cluster.expect_nothing_lost()


def test_another_split_of_the_serving_version_does_not_slip_in_ahead_of_one_that_is_held_back():
    cluster = paused_cluster("x", "y")
    serving = cluster.leader.state.release(cluster.deployment("a").serving)
    with pytest.raises(ConflictError):
        intent.rearrange(cluster.situation, serving, cluster.build("a", "z"), serving.placement, "Better.")


def test_why_the_serving_version_could_not_move_is_forgotten_on_resuming():
    cluster = paused_cluster("x", "y")
    serving = cluster.leader.state.release(cluster.deployment("a").serving)
    stuck = intent.note_stuck(cluster.situation, serving, Refusal((Reason("sram", "No room."),)))
    assert stuck.deployments["a"].stuck
    resumed = intent.pause(replace(cluster.situation, state=stuck), "a", "tenant", paused=False)
    assert not resumed.deployments["a"].stuck


def test_a_held_version_that_cannot_move_does_not_keep_the_serving_one_from_moving():
    cluster = paused_cluster("x", "y")
    held = cluster.leader.state.target(cluster.deployment("a"))
    cluster.change(
        intent.request_maintenance, "m", tuple(first_copies(cluster)), "operator", allow_drops=True
    )
    cluster.change(intent.note_stuck, held, Refusal((Reason("sram", "No room."),)))
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state == "ready")
    resume(cluster)
    cluster.expect_nothing_lost()
