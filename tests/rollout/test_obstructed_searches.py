"""Placements that a rehearsal turns back learn from each other, and do not crowd each other out."""

from dataclasses import replace

from tasuki.errors import UnavailableError
from tasuki.fabric import Reason
from tasuki.rollout import Receipt, SituationJob, hosts_of
from tasuki.rollout.admitting.place_jobs import find_placement
from tasuki.rollout.model.obstacles import Obstacle
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import fail_jobs, kill_for_good
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_slow_workers import SlowJobs, is_a_rehearsal
from tests.simulator.tenants import MODEL


def with_an_undrainable_switch() -> Scenario:
    """Every placement prefers m, which cannot be drained, to f and g, which are slow to reprogram."""
    links = "wh9 hm9 mp9 ht1 tp1 pf9 fq9 pu9 uv9 vq9 qg9 ge9 qy9 yz9 ze9"
    made = fabric(links, "hmfg", from_rack="w", to_rack="e")
    model = replace(MODEL, name="slow", reprogram_ms=3000)
    slow = {name: replace(made.switches[name], model=model) for name in "fg"}
    cluster = Scenario(replace(made, switches={**made.switches, **slow}))
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("mfg")))
    cluster.settle()
    return cluster


def note_obstacles(cluster: Scenario) -> list[Obstacle]:
    obstacles, solve = [], cluster.leader._solve

    def solve_and_note(job: object) -> object:
        if isinstance(outcome := solve(job), Obstacle):
            obstacles.append(outcome)
        return outcome

    cluster.leader._solve = solve_and_note
    return obstacles


def test_an_edit_keeps_off_a_switch_that_another_edits_rehearsal_could_not_drain():
    cluster = with_an_undrainable_switch()
    obstacles = note_obstacles(cluster)
    for name in "bc":
        cluster.deploy(name, "x", blocks=9, copies=1, pps=10)
    assert [obstacle.switches for obstacle in obstacles] == [{"m"}]


def test_a_switch_that_could_not_be_drained_a_moment_ago_is_used_if_no_other_has_room():
    cluster = with_a_thin_detour()
    assert cluster.submit("b", "x", copies=1)
    cluster.change(cluster.delete, cluster.leader, "a")
    cluster.deploy("b", "x")
    assert hosts_of(cluster.situation, cluster.deployment("b")) == ["h", "m"]


def test_only_a_few_searches_go_on_at_once_after_their_rehearsals_have_failed():
    def is_a_second_try(job: object) -> bool:
        return isinstance(job, SituationJob) and job.work.func is find_placement and job.work.args[4] > 0

    cluster, answers = with_a_thin_detour(), []
    slow = SlowJobs(cluster, is_a_second_try)
    for name in "bcde":
        cluster.send_version(name, cluster.build(name, "x", copies=1, pps=10), answers.append)
        cluster.wait(0.5)
    assert len(slow.held) == cluster.policy.obstructed_searches
    edit_of_entries = cluster.build("a", "x", blocks=9, copies=1, entries="new")
    assert isinstance(cluster.answer(cluster.send_version("a", edit_of_entries)), Receipt)
    slow.finish()
    cluster.until(lambda: len(answers) == 4)


def test_an_edit_that_would_hold_up_another_rollout_is_not_refused_while_a_node_is_down():
    cluster, obstacle = Scenario(), Obstacle((Reason("rollout", "Another rollout needs the same links."),))
    fail_jobs(cluster, lambda job: is_a_rehearsal(job) and obstacle)
    kill_for_good(cluster, min(cluster.fabric.switches))
    cluster.wait(10)
    assert isinstance(cluster.answer(cluster.send_version("a", cluster.build("a", "x"))), UnavailableError)
