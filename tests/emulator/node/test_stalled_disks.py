"""No disk is on the packets' path."""

from pathlib import Path

from tests.support.graphs import alone
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A register's log has its ring in a mapped file, whose writer waits while the disk stalls.")
async def test_packets_write_to_no_mapped_file_of_a_disk(start_rig, tmp_path):
    rig = await start_rig(disks=tmp_path)
    await rig.flip(alone(1, "b", deliver_to=rig.deliver_to))
    await rig.traffic(5)
    assert len(await rig.all_delivered()) == 5
    expect_once_mended(str(tmp_path) not in Path("/proc/self/maps").read_text())  # noqa: ASYNC240
