"""A successor splits an edit while the nodes report, and places it only once they have."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from tasuki.cluster import Role
from tasuki.control.http import takeover
from tests.support.cluster import body, running_rig
from tests.support.waiting import eventually


async def test_a_request_waits_for_as_much_of_a_takeover_as_it_needs(monkeypatch):
    monkeypatch.setattr(takeover, "LONGEST_WAIT_S", 3600)
    taking_over, leader = takeover.Takeover(), object()
    assert await taking_over.wait(needs_reports=False) is None
    taking_over.begin()
    edit, read = (asyncio.create_task(taking_over.wait(needs_reports=each)) for each in (False, True))
    assert not (await asyncio.wait([edit, read], timeout=0.01))[0]
    taking_over.note_loaded(leader)
    assert await edit is leader
    assert not read.done()
    taking_over.end()
    assert await read is None


def test_an_edit_is_split_before_the_nodes_have_reported_and_acknowledged_after(tmp_path):
    with running_rig(tmp_path, restart=False) as rig, ThreadPoolExecutor() as pool:
        rig.deploy("a", vni := rig.vni())
        leader, processes = rig.client.cluster().leader, rig.cluster.processes()
        [successor] = (n for n, each in processes.items() if each.role is Role.ORCHESTRATOR and n != leader)
        controllers = [name for name, each in processes.items() if each.role is Role.CONTROLLER]
        log = tmp_path / "logs" / f"{successor}.log"
        rig.cluster.signal(signal.SIGSTOP, *controllers)
        rig.cluster.signal(signal.SIGKILL, leader)
        edit = pool.submit(rig.client.apply, "a", body(vni, size=128))
        eventually(lambda: '"job": "split"' in log.read_text())
        was_answered, early_log = bool(wait([edit], timeout=0.5).done), log.read_text()
        rig.cluster.signal(signal.SIGCONT, *controllers)
        assert "has taken over" in early_log or not (was_answered or '"job": "place"' in early_log)
        assert "has taken over" not in early_log.partition('"job": "split"')[0]
        assert rig.client.wait_until_live("a", edit.result().version).live_version == 2
