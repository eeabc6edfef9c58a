"""A guard compares an edit with the version that it would go back to, or with none."""

from dataclasses import replace

from tasuki.rollout import Version
from tasuki.rollout.model.guards import GuardRecord, WatchedCounts
from tasuki.rollout.model.predecessors import baseline, sound_predecessors


def waiting(number: int, *, measured: int | None = None, **fields) -> Version:
    guard = GuardRecord(5, 90, 5, WatchedCounts(2, 100, version=measured)) if measured else None
    version = Version(
        deployment="app", number=number, document=f"v{number}", author="", metadata_bytes=0, acknowledged_s=0
    )
    return replace(version, guard=guard, **fields)


def served(number: int, **fields) -> Version:
    return waiting(number, flipped_s=1.0, **fields)


def undone(number: int, measured: int) -> Version:
    version = served(number, measured=measured, is_rejected=True)
    return replace(version, guard=replace(version.guard, undone_by_version=number + 1))


def test_an_edit_that_overtakes_an_undo_is_compared_with_the_version_before_the_rejected_one():
    kept = [served(1), undone(2, measured=1), waiting(3, document="v1"), served(4, measured=2)]
    assert [each.number for each in sound_predecessors(kept, 4)] == [1]
    assert baseline(kept, 4).version == 1


def test_a_reading_of_a_version_that_another_has_replaced_is_no_baseline():
    assert baseline([served(1), served(2), served(3, measured=1)], 3) is None
    assert baseline([served(1), waiting(2), served(3, measured=1)], 3).version == 1
    assert baseline([served(1), served(2, amends=True), served(3, measured=1)], 3).version == 1


def test_a_controllers_version_is_gone_back_to_only_if_the_version_that_it_amends_has_served():
    kept = [served(1), waiting(2, amends=True), waiting(3), waiting(4, amends=True), served(5)]
    assert [each.number for each in sound_predecessors(kept, 5)] == [1, 2]
