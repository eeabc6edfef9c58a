"""A fabric with a backbone keeps switches that no route crosses, on which an edit needs no detour."""

import pytest

from tasuki.fabric import Reason, Refusal
from tasuki.rollout import AdminState, Policy
from tasuki.rollout.admitting import place_jobs, placing
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.view.frequent_editors import kept_switches
from tests.rollout.scenario import Scenario
from tests.simulator.backbone import FABRIC
from tests.simulator.drafts import draft_of


class DraftingScenario(Scenario):
    def compile(self, job):
        compiled = super().compile(job)
        return draft_of(compiled.build) if job.takes_a_draft else compiled


def pool(cluster: Scenario) -> int:
    return sum(not cluster.leader.state.generations.on(switch) for switch in FABRIC.switches)


def test_what_an_edit_takes_from_the_pool_is_given_back_in_the_background():
    cluster = Scenario(FABRIC, Policy(pool_share=2, shorten_after_s=5))
    racks = 0, 3, 12, 15, -4, -1
    cluster.deploy("a", "sTu", blocks=8, racks=racks)
    at_first = pool(cluster)
    cluster.deploy("a", "xYz", blocks=8, racks=racks)
    assert not any(event.kind == "detoured" for event in cluster.leader.state.events.values())
    after_the_edit = pool(cluster)
    assert after_the_edit <= at_first - 4
    cluster.until(lambda: pool(cluster) >= after_the_edit + 3)
    cluster.expect_nothing_lost()


def test_switches_are_kept_for_a_deployment_only_while_it_is_edited_often():
    cluster = Scenario(FABRIC)
    used = set()
    for segments in "WXYZ":
        assert not kept_switches(cluster.situation)
        cluster.deploy("a", segments)
        used |= cluster.leader.state.target(cluster.deployment("a")).switches
    cluster.expect_nothing_lost()
    assert place_job(cluster.situation, "b", cluster.build("b", "x").chain, None).occupancy.busy == used
    assert not place_job(cluster.situation, "a", cluster.build("a", "x").chain, None).occupancy.busy
    cluster.now_s += cluster.policy.frequent_within_s
    assert not kept_switches(cluster.situation)


@pytest.mark.parametrize("is_refused", [False, True])
def test_the_outage_begins_before_any_route_is_sought(monkeypatch, is_refused):
    cluster = DraftingScenario(FABRIC)
    cluster.deploy("a", "sTu", blocks=8)
    before, loading = cluster.leader.state, set()

    def find_placement(*arguments, **options):
        loading.update(cluster.situation.switches_in(AdminState.REPROGRAMMING))
        if is_refused:
            return Refusal((Reason("link_capacity", "No link has room.", proven=True),))
        return place_jobs.find_placement(*arguments, **options)

    monkeypatch.setattr(placing, "find_placement", find_placement)
    assert bool(cluster.submit("a", "sYz", blocks=8)) == is_refused
    cluster.wait(1)
    cluster.expect_nothing_lost()
    after = cluster.leader.state
    assert len(loading) == 4
    assert loading == {s for s in FABRIC.switches if after.node(s).pipeline != before.node(s).pipeline}
    assert (after.generations == before.generations) == is_refused
    assert not after.nodes.out_of_service


def test_an_undo_returns_to_the_switches_that_still_hold_its_segments():
    cluster = Scenario(FABRIC)
    cluster.deploy("a", "sTu", blocks=8)
    cluster.deploy("a", "xYz", blocks=8)
    pipelines = cluster.pipelines()
    cluster.deploy("a", "sTu", blocks=8)
    cluster.expect_nothing_lost()
    assert cluster.pipelines() == pipelines
