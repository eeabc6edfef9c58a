"""What an earlier compiler split is split again and rolled out, or else tenant and operator are told."""

from dataclasses import replace

import pytest

from tasuki.control.views import PacketCounts, deployments
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Build, Compiled, CompileJob, Situation, State, intent, packet_counts
from tasuki.rollout.operations.wrong_splits import without_a_replacement
from tasuki.rollout.view.observed import Observed
from tests.rollout.scenario import Scenario
from tests.rollout.test_making_room import SPINES, FewLarge
from tests.rollout.test_slow_workers import SlowJobs


class Mended(Scenario):
    """Its compiler splits version 1 of deployment a otherwise than the one that made the stored build."""

    mended_split: Build
    refusals = 0

    def compile(self, job: CompileJob) -> Compiled | Refusal:
        self.refusals -= 1
        return (
            Compiled(self.mended_split, {}) if self.refusals < 0 else Refusal((Reason("unsupported", "No."),))
        )

    def check_stored(self, state: State) -> None:
        """The checker knows one build for each version, so the outdated one is filed under 2."""
        builds = self.promises.stored["a"]
        if 2 not in builds and any(not release.build.is_outdated for release in state.releases.values()):
            builds[1], builds[2] = self.mended_split, builds[1]
        super().check_stored(state)


def with_an_outdated_split(
    segments_now: str, metadata_bytes: int = 4, refusals: int = 0, *, is_wrong: bool = False
) -> Scenario:
    cluster = Mended()
    cluster.refusals = refusals
    old = replace(cluster.build("a", "pQ"), compiler=0, is_wrong=is_wrong)
    new = cluster.build("a", segments_now)
    new = replace(new, chain=replace(new.chain, metadata_bytes=metadata_bytes))
    cluster.promises.propose(new)
    cluster.mended_split = new
    compiler = SlowJobs(cluster, lambda job: is_wrong and isinstance(job, CompileJob))
    cluster.acknowledge("a", old, cluster.propose("a", old))
    if is_wrong:  # It is to be replaced under traffic.
        cluster.until(lambda: cluster.promises.arrivals)
    compiler.finish()
    return cluster


def warnings(cluster: Scenario) -> list[str]:
    counts = PacketCounts().of(cluster.situation, cluster.stored)
    shown = deployments.deployment(cluster.situation, cluster.deployment("a"), counts, None)
    return [warning.code for warning in shown.warnings]


def serves_a_mended_split(cluster: Scenario) -> bool:
    serving = cluster.leader.state.release(cluster.deployment("a").serving)
    return serving is not None and not serving.build.is_outdated


def test_an_outdated_split_is_replaced_under_the_same_version_and_loses_nothing():
    cluster = with_an_outdated_split("xY", refusals=1)
    cluster.until(lambda: cluster.deployment("a").live_version == 1)
    assert warnings(cluster) == ["outdated_split"]
    cluster.until(lambda: serves_a_mended_split(cluster), within_s=60)
    cluster.expect_nothing_lost()
    assert (cluster.deployment("a").live_version, warnings(cluster)) == (1, [])


def test_a_split_that_comes_out_the_same_is_no_longer_called_outdated():
    cluster = with_an_outdated_split("pQ")
    cluster.until(lambda: serves_a_mended_split(cluster))


def test_a_split_whose_replacement_adds_bytes_stays_with_a_warning_and_an_event():
    cluster = with_an_outdated_split("xY", metadata_bytes=5)
    cluster.wait(20)
    [event] = [event for event in cluster.leader.state.events.values() if event.kind == "outdated"]
    assert "adds 5 bytes" in event.message
    assert warnings(cluster) == ["outdated_split"]


def test_a_split_that_is_known_to_be_wrong_is_replaced_even_if_that_adds_bytes():
    cluster = with_an_outdated_split("xY", metadata_bytes=5, is_wrong=True)
    cluster.until(lambda: serves_a_mended_split(cluster), within_s=60)
    cluster.expect_nothing_lost()


def test_an_outdated_split_that_serves_behind_a_pause_is_replaced_and_the_paused_version_still_follows():
    cluster = with_an_outdated_split("xY", refusals=1_000_000)
    cluster.until(lambda: cluster.deployment("a").live_version == 1)
    outdated = cluster.promises.stored["a"][1]
    cluster.promises.splits_of = lambda build: [build, cluster.mended_split] if build is outdated else [build]
    cluster.change(intent.pause, "a", "tenant", paused=True)
    held = cluster.promises.stored["a"][2] = cluster.build("a", "uV")
    cluster.acknowledge("a", held, cluster.propose("a", held))
    cluster.refusals = 0
    cluster.until(lambda: serves_a_mended_split(cluster), within_s=120)
    assert (cluster.deployment("a").live_version, warnings(cluster)) == (1, [])
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("was_misread", [True, False])
def test_other_deployments_make_room_to_end_a_split_that_is_known_to_be_wrong(was_misread):
    cluster = FewLarge()
    old = replace(cluster.build("b", "p"), compiler=0, is_wrong=was_misread)
    new = cluster.build("b", "y", blocks=20)
    cluster.promises.propose(new)
    cluster.promises.splits_of = lambda build: [old, new] if build is old else [build]
    cluster.compile = lambda job: Compiled(new, {})
    cluster.acknowledge("b", old, cluster.propose("b", old, avoid=SPINES))
    cluster.wait(40)
    serving = cluster.leader.state.release(cluster.deployment("b").serving)
    assert serving.build == (new if was_misread else old)
    assert (cluster.release("a").switches != SPINES) == was_misread
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("is_wrong", [True, False])
def test_a_split_that_is_known_to_be_wrong_stops_serving_until_another_fits(is_wrong):
    cluster = with_an_outdated_split("xY", refusals=1_000_000, is_wrong=is_wrong)
    cluster.wait(10)
    first = len(cluster.promises.packets)
    cluster.leader = None
    cluster.wait(10)
    sent = cluster.promises.packets[first:-10]
    assert sent and all(bool(packet.trail) != is_wrong for packet in sent)
    assert (packet_counts(cluster.leader.state)["a"]["no_path"] >= len(sent)) == is_wrong
    assert warnings(cluster) == ["outdated_split"]
    cluster.refusals = 0
    cluster.until(lambda: serves_a_mended_split(cluster), within_s=120)
    cluster.settle()
    first = len(cluster.promises.packets)
    cluster.wait(2)
    cluster.settle()
    assert all(packet.delivered for packet in cluster.promises.packets[first:])
    cluster.promises.check_histories(cluster.leader.state)


@pytest.mark.parametrize(
    ("blocks", "is_wrong", "at_stake"), [(5, True, []), (900, True, ["a"]), (900, False, [])]
)
def test_an_upgrade_is_tried_on_the_stored_state_first(blocks, is_wrong, at_stake):
    cluster = with_an_outdated_split("xY", refusals=1_000_000, is_wrong=is_wrong)
    cluster.wait(5)
    stored, new = cluster.stored, Compiled(cluster.build("a", "xY", blocks=blocks), {})
    situation = Situation(cluster.network, stored, Observed(), cluster.now_s)
    assert list(without_a_replacement(situation, lambda job: new)) == at_stake
