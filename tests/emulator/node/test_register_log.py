"""A node's next process has its registers, and knows whether it has every write."""

import errno
import os
import shutil
import stat

import msgspec
import pytest

from tasuki.emulator.engine import append_to_ring
from tasuki.emulator.node.register_log import core, files
from tasuki.errors import ConflictError
from tasuki.forwarding.machine.registers.log import Membership
from tasuki.forwarding.snapshots import OrderId
from tests.emulator.node.test_orders import write
from tests.support.graphs import COUNT, alone, stateful
from tests.support.waiting import until

HOLDERS = "bd"


@pytest.fixture
async def counting(start_rig, tmp_path):
    async def start():
        rig = await start_rig(disks=tmp_path)
        await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
        await until(lambda: all(COUNT.id in rig.progress(1)[name].confirmed for name in HOLDERS))
        return rig

    return start


async def counted(rig, packets: int) -> None:
    await rig.traffic(packets)
    await rig.all_delivered()


def marks_of(node) -> bytes:
    with node.exclusive():
        return node.marks(COUNT.id)


async def after_a_crash(rig, name: str, meanwhile=lambda: None) -> tuple[int, bool]:
    """Return the sum of the next process's cells, and whether it vouches for them."""
    rig.kill(name)
    meanwhile()
    node = await rig.start_late(name)
    standing = node.holdings()[COUNT.id].standings[1]
    assert standing.is_over
    return sum(node.cells(COUNT.id).nonzero().values()), not standing.may_lack_writes


@pytest.mark.parametrize("ring_bytes", [files.RING_BYTES, 500, 20], ids=["roomy", "full", "too small"])
@pytest.mark.parametrize("name", HOLDERS)
async def test_a_holder_that_crashes_twice_has_every_shown_write(counting, monkeypatch, name, ring_bytes):
    monkeypatch.setattr(files, "RING_BYTES", ring_bytes)
    await counted(rig := await counting(), 100)
    marks = marks_of(rig.nodes[name])
    assert await after_a_crash(rig, name) == await after_a_crash(rig, name) == (100, True)
    assert marks_of(rig.nodes[name]) == marks != b""


async def test_checkpoints_keep_the_log_short_while_packets_flow(counting, monkeypatch, tmp_path):
    monkeypatch.setattr(core, "_LEAST_BYTES_AFTER_A_CHECKPOINT", 1000)
    monkeypatch.setattr(core, "_MOVE_EVERY_S", 0.005)
    await counted(rig := await counting(), 300)
    await until(lambda: len(list(files.read(tmp_path / "b")[1])) < 100)
    assert await after_a_crash(rig, "b") == (300, True)


async def test_a_loss_of_power_keeps_a_controllers_write_and_is_known(counting, monkeypatch, tmp_path):
    def fdatasync(descriptor: int) -> None:
        synced[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    def lose_power() -> None:
        os.truncate(file := tmp_path / "b" / "cells", synced[file.stat().st_ino] + 3)
        files.witness_of(tmp_path / "b").remove()

    synced = {}
    monkeypatch.setattr(os, "fdatasync", fdatasync)
    rig = await counting()
    await write(rig.nodes["b"], 1, 5)
    assert await after_a_crash(rig, "b", lose_power) == (5, False)
    assert rig.nodes["b"].orders(COUNT.id) == (OrderId(1),)


async def test_a_disk_that_is_put_back_from_a_copy_is_known_to_be_old(counting, tmp_path):
    rig = await counting()
    await write(rig.nodes["b"], 1, 5)
    shutil.copytree(tmp_path / "b", tmp_path / "copy")
    await counted(rig, 10)

    def put_back() -> None:
        shutil.copytree(tmp_path / "copy", tmp_path / "b", dirs_exist_ok=True)

    assert await after_a_crash(rig, "b", put_back) == (5, False)


async def test_a_disk_whose_changed_files_are_put_back_is_known_to_be_old(counting, tmp_path):
    rig = await counting()
    await write(rig.nodes["b"], 1, 5)
    shutil.copytree(tmp_path / "b", tmp_path / "copy")
    await counted(rig, 10)

    def put_back_as_rsync_does() -> None:
        for name in ("cells", "cells.ring"):
            (tmp_path / "copy" / name).replace(tmp_path / "b" / name)

    assert await after_a_crash(rig, "b", put_back_as_rsync_does) == (5, False)


async def test_a_damaged_log_is_known_to_lack_writes(counting, tmp_path):
    def damage() -> None:
        content = (file := tmp_path / "b" / "cells").read_bytes()
        file.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    rig = await counting()
    await write(rig.nodes["b"], 1, 5)
    assert not (await after_a_crash(rig, "b", damage))[1]


def test_no_damage_to_the_ring_is_replayed_or_goes_unnoticed(tmp_path):
    name, records = bytes(files.NAME_BYTES), [Membership(f"register {number}") for number in range(3)]
    files.LogFile.draft(tmp_path, name, 0, ()).take_the_place()
    ring, ends = files.ring_on_disk(tmp_path, name, 0), []
    for record in records:
        append_to_ring(ring, msgspec.msgpack.encode(record))
        ends.append(files.end_of(ring))
    assert files.read(tmp_path) == ((), records, True)
    first = len(ring) - files.RING_BYTES
    flips = [(at, ring[at] ^ 1 << at % 8) for at in (*range(24), *range(first, first + ends[-1]))]
    for at, damaged in [*flips, (0, ends[0])]:
        sound, ring[at] = ring[at], damaged
        _, found, is_whole = files.read(tmp_path)
        assert found == (records if is_whole else records[: len(found)])
        ring[at] = sound


@pytest.mark.parametrize("is_mended", [False, True])
async def test_a_full_disk_stops_no_packet_and_no_write_is_answered(counting, monkeypatch, is_mended):
    def refuse(descriptor: int, data: bytes, write=os.write) -> int:
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(descriptor, data)

    monkeypatch.setattr(core, "_RETRY_AFTER_S", 0.0)
    rig = await counting()
    with monkeypatch.context() as full:
        full.setattr(os, "write", refuse)
        with pytest.raises(ConflictError, match="disk"):
            await write(rig.nodes["b"], 1, 0)
        await counted(rig, 20)
        if not is_mended:
            assert not (await after_a_crash(rig, "b"))[1]
            return
    await until(lambda: not rig.nodes["b"]._log.is_failing)
    await counted(rig, 20)
    assert await after_a_crash(rig, "b") == (40, True)


@pytest.mark.parametrize("ring_bytes", [files.RING_BYTES, 500, 20], ids=["roomy", "full", "too small"])
async def test_a_holder_with_no_standby_has_every_shown_write_after_a_crash(
    start_rig, tmp_path, monkeypatch, ring_bytes
):
    monkeypatch.setattr(files, "RING_BYTES", ring_bytes)
    rig = await start_rig(disks=tmp_path)
    await rig.flip(alone(1, "b", deliver_to=rig.deliver_to))
    await counted(rig, 100)
    assert await after_a_crash(rig, "b") == (100, True)
