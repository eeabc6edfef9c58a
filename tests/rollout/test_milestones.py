"""Of all the reports that tell of one phase of a generation, only the last is worth a step."""

import pytest
from msgspec import structs

from tasuki.forwarding import Phase, Progress
from tasuki.rollout import Observer
from tasuki.rollout.model.lifecycle import Cause
from tests.rollout.scenario import Scenario


class Rollout:
    """A real generation, whose nodes have all reported one phase."""

    def __init__(self, phase: Phase) -> None:
        cluster = Scenario()
        cluster.deploy("a", "x")
        self.situation = cluster.situation.draft()
        [self.generation] = self.situation.state.generations.values()
        self.nodes = list(self.generation.routing.entries)
        self.hosts = [host for hosts in self.generation.hosts for host in hosts]
        self.racks = self.situation.endpoints_of(self.generation)
        self.relays = [node for node in self.nodes if node not in self.hosts + self.racks]
        self.observer = Observer(self.nodes)
        self.wakes(self.nodes, Progress(phase))

    def wakes(self, nodes: list[str], progress: Progress | None) -> list[bool]:
        generations = {self.generation.number: progress} if progress else {}
        reports, state = self.situation.observed.reports, self.situation.state
        later = {node: structs.replace(reports[node], generations=generations) for node in nodes}
        return [self.observer.hear(node, report, 0.0, state) for node, report in later.items()]


def only_the_last(count: int) -> list[bool]:
    return [False] * (count - 1) + [True]


@pytest.mark.parametrize(
    ("before", "after"), [(Phase.INSTALLED, Phase.READY), (Phase.SUPERSEDED, Phase.CLOSED)]
)
def test_only_the_last_node_to_be_ready_or_to_close_wakes_the_planner(before, after):
    rollout = Rollout(before)
    rollout.wakes(rollout.hosts, Progress(after))
    others = rollout.racks + rollout.relays
    assert rollout.wakes(others, Progress(after)) == only_the_last(len(others))


@pytest.mark.parametrize("after", [Phase.SUPERSEDED, Phase.CLOSED])
def test_the_last_rack_to_flip_wakes_the_planner_whatever_phase_the_switches_are_in(after):
    rollout = Rollout(Phase.AWAKE)
    assert rollout.wakes(rollout.racks, Progress(after)) == only_the_last(len(rollout.racks))


@pytest.mark.parametrize("progress", [None, Progress(Phase.SUPERSEDED, cut=frozenset("x"))])
def test_lost_routes_or_a_cut_link_wake_the_planner_at_once(progress):
    rollout = Rollout(Phase.AWAKE)
    assert rollout.wakes(rollout.relays[:1], progress) == [True]


def test_a_draining_switch_that_has_closed_wakes_the_planner_at_once():
    rollout = Rollout(Phase.SUPERSEDED)
    rollout.situation.transition(rollout.relays[0], Cause.CLAIMED)
    assert rollout.wakes(rollout.relays[:1], Progress(Phase.CLOSED)) == [True]


def test_waking_the_planner_does_not_wait_for_a_node_that_is_out_of_reach():
    rollout = Rollout(Phase.SUPERSEDED)
    rollout.observer.hear(rollout.relays[0], None, 0.0)
    assert all(rollout.wakes(rollout.racks, Progress(Phase.CLOSED)))
