"""No disk is on the packets' path."""

import threading
from pathlib import Path

from tasuki.emulator.node.register_log.files import LogFile
from tests.support.graphs import alone, stateful, stateless
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A register's log has its ring in a mapped file, whose writer waits while the disk stalls.")
async def test_packets_write_to_no_mapped_file_of_a_disk(start_rig, tmp_path):
    rig = await start_rig(disks=tmp_path)
    await rig.flip(alone(1, "b", deliver_to=rig.deliver_to))
    await rig.traffic(5)
    assert len(await rig.all_delivered()) == 5
    expect_once_mended(str(tmp_path) not in Path("/proc/self/maps").read_text())  # noqa: ASYNC240


async def test_a_node_makes_its_log_ahead_of_the_turn_that_gives_it_a_copy(start_rig, tmp_path, monkeypatch):
    rig, threads, draft = await start_rig(disks=tmp_path), [], LogFile.draft

    def note_thread(*arguments):
        threads.append(threading.current_thread())
        return draft(*arguments)

    monkeypatch.setattr(LogFile, "draft", note_thread)
    for name, routes in stateless(1).items():
        await rig.nodes[name].prepare_log([routes])
    assert not threads
    shares = stateful(1, "b", deliver_to=rig.deliver_to)
    for name, routes in shares.items():
        await rig.nodes[name].prepare_log([routes])
    await rig.flip(shares)
    await rig.traffic(5)
    assert len(await rig.all_delivered()) == 5
    assert len(threads) == sum(bool(node.holdings()) for node in rig.nodes.values()) > 1
    assert threading.main_thread() not in threads
