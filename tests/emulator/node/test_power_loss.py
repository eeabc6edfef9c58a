"""Both holders of a register lose power together, as on a cluster's only machine."""

import os
import threading

from tasuki.emulator.node.register_log import core, files
from tasuki.forwarding.machine.registers import gates
from tests.emulator.node.test_register_log import HOLDERS, after_a_crash, counted, counting  # noqa: F401


async def test_a_write_that_a_packet_has_shown_outlasts_the_power(counting, monkeypatch, tmp_path):  # noqa: F811
    def fdatasync(descriptor: int) -> None:
        synced[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    synced = {}
    monkeypatch.setattr(os, "fdatasync", fdatasync)
    monkeypatch.setattr(gates, "STALLED_TICKS", 3600)  # A busy machine must not pass for a stalled disk.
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
    assert max(sums) == 10


async def test_packets_go_on_while_a_sync_hangs(counting, monkeypatch):  # noqa: F811
    rig, ends = await counting(), threading.Event()
    await counted(rig, 10)
    monkeypatch.setattr(os, "fdatasync", lambda _: ends.wait())
    try:
        await rig.traffic(50)
        assert len(await rig.all_delivered()) == 60
    finally:
        ends.set()
