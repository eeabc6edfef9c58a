"""A holder of registers knows that it has stood still before it acts on anything else."""

import time

from tests.support.graphs import stateful


async def test_a_late_tick_shows_a_standstill_that_the_datapath_has_yet_to_tell_of(start_rig, monkeypatch):
    rig, noted = await start_rig(fence_s=0.2), []
    node = rig.nodes["b"]
    node.install(stateful(1, "b")["b"])
    with node.exclusive():
        node._machine.note_traffic(ran=True)  # So it ticks.
    monkeypatch.setattr(node._machine, "note_standstill", lambda: noted.append("standstill"))
    monkeypatch.setattr(node, "_take_upcalls", lambda: noted.append("upcalls"))
    time.sleep(0.2)  # noqa: ASYNC251
    with node.exclusive():
        assert noted == ["standstill", "upcalls"]
