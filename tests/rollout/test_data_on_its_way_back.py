"""No edit overtakes a version that brings rows back, since that would take them away again."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.fabric import Fabric, Refusal
from tasuki.rollout import Receipt, Requester, State, Submission, intent, reconciler
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.deployment_records import EntriesChange
from tasuki.rollout.model.state import version_key
from tasuki.rollout.operations import restoring
from tests.rollout.scenario import Scenario, small_clos


def submit(cluster: Scenario, segments: str, **options) -> object:
    build = cluster.build("a", segments)
    document = cluster.new_document("a", build)
    submission = Submission("a", build.chain.service, document, Requester("tenant"), "a", **options)
    return cluster.answer(cluster.leader.ask(reconciler.Submit(submission), lambda _: None))


def with_an_undo(restored_rows: int = 1, fabric: Fabric | None = None) -> Scenario:
    cluster = Scenario(fabric)
    cluster.deploy("a", "x")
    assert isinstance(submit(cluster, "y", entries=EntriesChange(restored_rows=restored_rows)), Receipt)
    return cluster


def has_served(cluster: Scenario, number: int) -> bool:
    return cluster.leader.state.versions[version_key("a", number)].flipped_s is not None


@pytest.mark.parametrize("restored_rows", [0, 1])
def test_an_edit_waits_only_for_a_version_that_brings_rows_back(restored_rows):
    cluster = with_an_undo(restored_rows)
    assert submit(cluster, "z").version == 3
    assert has_served(cluster, 2) == bool(restored_rows)


def test_an_undo_and_an_edit_behind_a_pause_do_not_wait():
    cluster = with_an_undo()
    assert submit(cluster, "x", restores=1).version == 3 and not has_served(cluster, 2)
    cluster = with_an_undo()
    cluster.change(lambda given: intent.pause(given, "a", "tenant", paused=True))
    assert submit(cluster, "z").version == 3 and not has_served(cluster, 2)


def test_an_edit_that_has_waited_in_vain_changes_nothing():
    made = small_clos()
    slow = {
        name: replace(s, model=replace(s.model, reprogram_ms=14_000)) for name, s in made.switches.items()
    }
    cluster = with_an_undo(fabric=replace(made, switches=slow))
    assert isinstance(submit(cluster, "z"), UnavailableError)
    assert cluster.deployment("a").version == 2


def test_an_edit_may_replace_an_undo_that_is_stuck():
    cluster = with_an_undo()
    cluster.out_of_reach |= set(cluster.fabric.neighbours)
    assert isinstance(submit(cluster, "z"), Refusal)  # It was tried, on a fabric that has no room for it.


@pytest.mark.parametrize("is_saved", [False, True])
def test_only_a_saved_config_waits_for_an_undelete(is_saved):
    cluster = Scenario()
    submit(cluster, "y", entries=EntriesChange(restored_rows=1))
    assert submit(cluster, "z", pauses=is_saved).version == 2
    assert has_served(cluster, 1) == is_saved


def test_a_restore_does_not_lower_the_losses_of_a_deployment_that_was_undeleted():
    cluster = Scenario()
    cluster.deploy("a", "x")
    saved = cluster.leader.state
    latest = State(serial=saved.serial).draft()
    latest.deployments["a@again"] = replace(saved.deployments["a"], id="a@again")
    latest.totals["a@again"] = Totals(register_losses=5)
    state = restoring.restored(saved, cluster.fabric, after_serial=saved.serial, now_s=0, latest=latest)
    assert state.totals["a"].register_losses == 5
