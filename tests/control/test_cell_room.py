"""Registers cannot fill the store, and one that lacks room holds up no other register and no drain."""

import random
from dataclasses import replace
from unittest.mock import AsyncMock

from tasuki.control.persistence.cell_room import CellRoom
from tasuki.control.tenants import saving
from tasuki.forwarding import Page, Snapshot
from tasuki.rollout import CellsRead, ReadCellsJob, State, intent, reconciler
from tasuki.rollout.registers import stored_cells
from tasuki.store import Usage
from tests.control.test_store_room import MIB, term
from tests.rollout.scenario import Scenario
from tests.rollout.test_keepers import holders
from tests.rollout.test_partitions import progress

__all__ = ["term"]

NO_ROOM = CellsRead(lacks_room=True)


def cells(size_mib: int, fill: bytes = b"x") -> CellsRead:
    return CellsRead(Snapshot(pages=(Page(0, 1, fill * size_mib * MIB),)), answered=frozenset("s"))


def fitting(admitted) -> set[str]:
    return {register for register, read in admitted.items() if not read.lacks_room}


async def test_a_stop_stores_only_the_cells_that_leave_room_for_their_checkpoint(term):
    def in_a_stop(**found: CellsRead) -> set[str]:
        term.usage = Usage(0, 8 * MIB)
        return fitting(CellRoom(term).admit_for_a_stop(state, found))

    state = State()
    assert in_a_stop(huge=cells(4), large=cells(3), small=cells(1)) == {"small"}
    assert in_a_stop(large=cells(3)) == {"large"}
    state.saved_cells["large"] = cells(3).snapshot
    await term.commit({"large": random.Random(0).randbytes(3 * MIB)})  # No measurement shows this yet.
    assert in_a_stop(large=cells(3), small=cells(1), empty=cells(0)) == {"large", "empty"}
    assert in_a_stop(large=cells(3, b"y")) == {"large"}
    assert in_a_stop(large=cells(4)) == set()
    with CellRoom(term).reserve(state, {"large": cells(3, b"y")}) as under_traffic:
        assert fitting(under_traffic) == set()


async def test_cells_that_are_being_committed_keep_their_room_from_others(term):
    room, term.usage = CellRoom(term), Usage(0, 8 * MIB)
    with room.reserve(State(), {"a": cells(3)}) as first, room.reserve(State(), {"b": cells(3)}) as second:
        assert (fitting(first), fitting(second)) == ({"a"}, set())
    with room.reserve(State(), {"b": cells(3)}) as later:
        assert fitting(later) == {"b"}


def test_a_stop_saves_all_else_and_names_the_register_that_lacks_room():
    cluster = Scenario()
    for name in "ab":
        cluster.deploy(name, "X")
    solve = cluster.leader._solve
    cluster.leader._solve = lambda job: (
        solve(job) | {"a:r0": NO_ROOM} if isinstance(job, ReadCellsJob) else solve(job)
    )
    [unsaved] = cluster.answer(cluster.leader.ask(reconciler.Stop("operator")))
    assert "a:r0" in unsaved and "no room" in unsaved
    assert set(cluster.stored.saved_cells) == {"b:r0"}
    assert "a:r0" in cluster.stored.current("a").keepers


async def test_a_drain_ends_although_the_store_will_not_take_the_new_owners_cells(term, monkeypatch):
    cluster = Scenario()
    cluster.deploy("a", "X", copies=1)
    cluster.leader._stand_in_for_standbys = lambda: None
    [owner] = holders(cluster)
    cluster.change(intent.request_maintenance, "m", (owner,), "operator", allow_drops=False)
    cluster.until(lambda: owner not in holders(cluster))
    cluster.wait(2)
    assert progress(cluster).state != "ready"
    current, term.usage = cluster.leader.state.current("a"), Usage(0, MIB)
    read = replace(cells(1), answered=frozenset(holders(cluster)))
    monkeypatch.setattr(saving, "read_cells", AsyncMock(return_value={"a:r0": read}))
    change, saved = AsyncMock(side_effect=cluster.change), dict(cluster.stored.saved_cells)
    checkpoints = saving.Checkpoints(None, lambda: cluster.situation, change, CellRoom(term))
    await checkpoints._store_cells(current, stored_cells.to_store(cluster.situation, current), 1)
    cluster.until(lambda: progress(cluster).state == "ready", within_s=10)
    assert dict(cluster.stored.saved_cells) == saved
