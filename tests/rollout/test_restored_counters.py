"""A restore takes back no count that its store still has, and adds none twice."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.rollout import State, Totals
from tasuki.rollout.counts import counters
from tasuki.rollout.model.totals import add_cells
from tasuki.rollout.operations import restoring
from tests.rollout.test_keepers import counting_cluster, holders, stop


@pytest.fixture(scope="module")
def cluster():
    world = counting_cluster()
    world.switch = holders(world)[0]
    stop(world)
    return world


def counted(cluster, *, on_the_switch: dict[int, int], retired: dict[int, int], pipeline: int = 0) -> State:
    def arrays(packets: dict[int, int]):
        return {"hits": {cell: (count, 64 * count) for cell, count in packets.items()}}

    state = cluster.leader.state.draft()
    tally = state.tallies[cluster.switch]
    state.tallies[cluster.switch] = structs.replace(
        tally, pipeline=tally.pipeline + pipeline, counters={"a:0": arrays(on_the_switch)}
    )
    state.totals["a"] = replace(state.totals.get("a", Totals()), counters=arrays(retired))
    return state


def after_a_restore(cluster, saved: State, latest: State, **how) -> tuple[dict[int, int], int]:
    state = restoring.restored(saved, cluster.fabric, after_serial=0, now_s=0, latest=latest, **how)
    parts = [state.totals["a"].counters, *(arrays for _, arrays in counters.last_known(state, "a"))]
    cells = add_cells(part.get("hits", {}) for part in parts)
    return {cell: packets for cell, (packets, _) in cells.items()}, state.totals["a"].counter_losses


def test_counts_that_left_their_switch_since_the_backup_are_kept_once(cluster):
    saved = counted(cluster, on_the_switch={0: 10}, retired={0: 5})
    latest = counted(cluster, on_the_switch={0: 1}, retired={0: 105}, pipeline=1)
    assert after_a_restore(cluster, saved, latest) == ({0: 106}, 0)


def test_losses_that_were_booked_since_the_backup_stay_booked(cluster):
    saved, latest = (counted(cluster, on_the_switch={0: 10}, retired={}) for _ in range(2))
    latest.totals["a"] = replace(latest.totals["a"], counter_losses=2)
    assert after_a_restore(cluster, saved, latest) == ({0: 10}, 2)


def test_a_cell_that_a_controller_has_reset_stays_reset(cluster):
    saved = counted(cluster, on_the_switch={0: 10}, retired={})
    latest = counted(cluster, on_the_switch={0: 12}, retired={0: -11})
    assert after_a_restore(cluster, saved, latest) == ({0: 1}, 0)


def test_a_cell_that_was_forgotten_with_its_row_gets_the_backups_count_and_a_loss(cluster):
    saved = counted(cluster, on_the_switch={0: 10, 1: 7}, retired={})
    latest = counted(cluster, on_the_switch={0: 12}, retired={})
    assert after_a_restore(cluster, saved, latest) == ({0: 12, 1: 7}, 1)


def test_a_store_that_has_not_been_through_the_backup_gives_only_its_higher_counts(cluster):
    saved = counted(cluster, on_the_switch={0: 10, 1: 7}, retired={})
    latest = counted(cluster, on_the_switch={0: 3, 1: 9}, retired={}, pipeline=1)
    assert after_a_restore(cluster, saved, latest, is_its_past=False) == ({0: 10, 1: 9}, 1)
