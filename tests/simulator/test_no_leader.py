"""Nodes are paused and links are cut while there is no leader. Once they are back, so is the traffic."""

import pytest

from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario
from tests.simulator.promises import NO_DROPS, expect
from tests.simulator.world import TICK_S, Weather, World
from tests.support.known_issues import expect_once_mended, known_issue

RECOVERY_S = 1.0


class LeaderlessWorld(World):
    """The leader dies amid edits, often halfway through a flip, and no other comes until all has healed."""

    def __init__(self, seed, **options):
        super().__init__(seed, Weather(maintenance=0), **options)

    def run(self):
        self._pass(self.rng.uniform(3, 8), self.storm)
        self._lose_the_leader()
        self._pass(self.rng.uniform(1, 6), self._interrupt)
        self._pass(5 + RECOVERY_S, self.send_packets)
        first = len(self.promises.packets)
        self._pass(1, self.send_packets)
        self._pass(1, lambda: None)
        stuck = [packet for packet in self.promises.packets[first:] if not packet.delivered]
        expect(not stuck, NO_DROPS, f"every node and link works, but {len(stuck)} are stuck: {stuck[:1]}")
        self.has_election = True
        self.settle()
        self.promises.check_accounts(self.leader.state, nodes_failed=True, endpoints_died=False)
        self._check_losses_are_exact()

    def _pass(self, seconds, happen):
        for _ in range(round(seconds / TICK_S)):
            self.tick(happen)

    def _lose_the_leader(self):
        """Deposes the leader with no successor. Its last writes may still reach the nodes."""
        self.has_election = False
        self._depose()

    def _interrupt(self):
        self.send_packets()
        if self.rng.random() < 0.25:
            self._pause_or_cut(
                self.rng.choice(sorted(self.wiring.processes)), self.rng.choice([0.3, 1, 1.3, 2, 5])
            )

    def _pause_or_cut(self, name, seconds):
        kind = self.rng.choice(["pause", "pause", "cut", "isolate"])
        self.fail_node(name, kind, seconds)

    def _check_losses_are_exact(self):
        """Only what was on a link that broke, or was overtaken, may be lost. Nothing is overestimated."""
        lost = [packet.deployment for packet in self.promises.packets if not packet.delivered]
        for name, counts in packet_counts(self.leader.state).items():
            if name != NO_DEPLOYMENT:
                expect(
                    counts["switch_failure"] + counts["overtaken"] == lost.count(name),
                    NO_DROPS,
                    f"{name} lost {lost.count(name)}: {counts}",
                )


@pytest.mark.parametrize("first", range(0, 120, 20))
def test_traffic_returns_with_its_nodes_and_links(first):
    for seed in range(first, first + 20):
        try:
            LeaderlessWorld(seed).run()
        except Exception as error:
            error.add_note(f"The seed was {seed}.")
            raise


@known_issue("A register does not wait for the packets that are stuck behind a failure.")
def test_pauses_and_cuts_lose_only_the_packets_on_the_links_that_broke():
    for seed in range(120):
        (world := LeaderlessWorld(seed)).run()
        expect_once_mended(not any(each["overtaken"] for each in packet_counts(world.leader.state).values()))


@pytest.mark.parametrize("segments", ["x", "Xy", "XY"])
@pytest.mark.parametrize("election_tick", range(0, 36, 3))
def test_a_leader_that_comes_amid_pauses_drops_nothing_that_has_a_path(segments, election_tick):
    cluster = Scenario()
    cluster.deploy("a", segments)
    cluster.leader = None
    first, second = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    paused_at_s = []
    for tick in range(120):
        cluster.has_election = tick >= election_tick
        if switch := {2: first, 16: second}.get(tick):
            cluster.fail_node(switch, "pause", 1.3)
            paused_at_s.append(cluster.now_s)
        cluster.tick(cluster.send_packets)
    cluster.settle()
    lost = [packet.sent_s for packet in cluster.promises.packets if not packet.delivered]
    assert all(any(abs(sent_s - at_s) < 1.01 for at_s in paused_at_s) for sent_s in lost)
    counts = packet_counts(cluster.leader.state)["a"]
    assert (counts["no_path"], counts["switch_failure"]) == (0, len(lost))


def test_packets_wait_for_links_in_hold_down():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.fail_node(min(cluster.fabric.endpoints), "isolate", 3)
    cluster.wait(5)
    cluster.settle()
    assert not packet_counts(cluster.leader.state)["a"]["no_path"]
