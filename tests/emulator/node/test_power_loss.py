"""Both holders of a register lose power together, as on a cluster's only machine."""

import os

from tasuki.emulator.node.register_log import core, files
from tests.emulator.node.test_register_log import HOLDERS, after_a_crash, counted, counting  # noqa: F401
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("Packets do not wait for the disk, or a stalled disk would stop them.")
async def test_a_write_that_a_packet_has_shown_outlasts_the_power(counting, monkeypatch, tmp_path):  # noqa: F811
    def fdatasync(descriptor: int) -> None:
        synced[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    synced = {}
    monkeypatch.setattr(os, "fdatasync", fdatasync)
    rig = await counting()
    monkeypatch.setattr(core, "_SYNC_AFTER_S", 3600)  # The power fails before the next sync is due.
    await counted(rig, 10)
    on_disk = {
        name: (file := tmp_path / name / "cells").read_bytes()[: synced[file.stat().st_ino]]
        for name in HOLDERS
    }
    sums = []
    for name in HOLDERS:

        def lose_power(name: str = name) -> None:
            (tmp_path / name / "cells").write_bytes(on_disk[name])
            files.remove_all_but_the_log(tmp_path / name)

        sums.append((await after_a_crash(rig, name, lose_power))[0])
    expect_once_mended(max(sums) == 10)
