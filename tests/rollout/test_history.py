"""What a forgotten version has set aside is kept for an undo to an earlier one, or that undo is refused."""

from dataclasses import replace
from types import SimpleNamespace

from tasuki.rollout import Deployment, State, version_key
from tasuki.rollout.model import history
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS, Version


def hold(*blobs: str) -> State:
    """Version 1 serves. One version is held for each blob, and then ten that set nothing aside."""
    state, deployment = State(), Deployment("d", "d", "", 0, target=None, serving=1)
    state.releases[1] = SimpleNamespace(serial=1, version=1)
    for number, blob in enumerate(("", *blobs, *[""] * KEPT_VERSIONS), 1):
        state.versions[version_key("d", number)] = Version("d", number, "file", "me", 0, 0.0, set_aside=blob)
        history.forget_versions(state, replace(deployment, version=number, target=1))
    return state


def test_the_version_before_a_gap_keeps_each_blob_from_being_collected():
    state = hold("a", "a", "", "b", "a")
    assert history.set_aside_after(state, "d", 1, through=16) == [(6, "a"), (5, "b"), (2, "a")]
    assert state.versions[version_key("d", 1)].blobs == {"file", "a", "b"}
    assert history.accounts_for_all_after(state, "d", 1, through=16)


def test_an_endless_pause_stores_a_bounded_account_which_an_undo_of_the_held_versions_does_not_need():
    state = hold(*map(str, range(history.MOST_FORGOTTEN_SET_ASIDES + 5)))
    latest = max(each.number for each in state.versions.values())
    assert len(history.set_aside_after(state, "d", 1, through=latest)) == history.MOST_FORGOTTEN_SET_ASIDES
    assert not history.accounts_for_all_after(state, "d", 1, through=latest)
    history.pass_over(state, "d", 1)
    assert history.accounts_for_all_after(state, "d", 1, through=latest)
    assert history.set_aside_after(state, "d", 1, through=latest) == []


def test_a_version_that_is_passed_over_has_discarded_nothing_and_keeps_its_own_rows():
    state = hold()
    for number in (9, 11):
        key = version_key("d", number)
        state.versions[key] = replace(state.versions[key], set_aside="discarded", own_rows="own")
    history.pass_over(state, "d", 1)
    assert state.versions[version_key("d", 9)].blobs == {"file", "own"}
    assert history.set_aside_after(state, "d", 1, through=11) == [(11, "discarded")]
    assert [each.number for each in state.versions.values() if not each.is_passed_over] == [1, 11]
