"""What a node's next process finds of its counts is what the node itself would have reported."""

import errno
import gc
import os
from random import Random

import pytest

from tasuki.emulator.device.last_counts import LastingCounts
from tasuki.emulator.engine.direct import DirectCounter, RowCounters
from tasuki.emulator.engine.kept_memory import KeptMemory, regions_in
from tasuki.emulator.engine.memory import CounterArray
from tasuki.forwarding.machine.traffic.strays import ANNOUNCED_RETRIES, Strays
from tasuki.forwarding.packets import record, vxlan_header
from tasuki.system.shared_files import SharedFile, has_room_for_counts, sweep


class Holder:
    """Stands for the replica whose rows may count."""


def lasting(boot="first", disk=None) -> LastingCounts:
    return LastingCounts("node", boot, None, disk)


def hit(values: memoryview, slot: int) -> None:
    values[2 * slot] += 1
    values[2 * slot + 1] += 60


@pytest.mark.parametrize("seed", range(8))
def test_a_direct_counter_is_recovered_whatever_has_become_of_its_rows_and_banks(seed):
    random, counts = Random(seed), lasting()
    counter, replicas = DirectCounter(counts.counter(1, "segment", "name")), []
    for step in range(400):
        if not replicas or random.random() < 0.03:
            replicas = [*replicas[-1:], (holder := Holder(), rows := RowCounters([1, 2]), [])]
            counter.add_replica(holder, rows)
        _, rows, taken = random.choice(replicas)
        match random.choice(["take", "take", "hit", "hit", "hit", "release", "close", "forget"]):
            case "take":
                taken.append(rows.take(random.randrange(3, 300), is_new=random.random() < 0.5))
                rows.grow()
            case "hit":
                hit(rows.values, random.choice([0, 1, *taken]))
            case "release" if taken:
                rows.release(taken.pop(random.randrange(len(taken))))
            case "close":
                rows.through = step + 1
                counter.close_replaced(range(300), step + 1)
            case "forget":
                counter.forget("sweep", counter.offer("sweep")[:1])
        assert counts.read()[-1].counters.get("segment", {}).get("name", {}) == counter.nonzero()


def test_a_large_counter_takes_memory_only_where_it_has_counted_and_only_while_it_exists():
    memory = KeptMemory()
    region = memory.region(("large",), 1 << 24)
    region.words[-2] = 7
    assert sum(sum(region.words[span.start : span.stop]) for span in region.written()) == 7
    assert os.fstat(memory.descriptor).st_blocks * 512 <= 4 << 20
    del region
    gc.collect()
    assert (os.fstat(memory.descriptor).st_blocks, list(regions_in(memory.descriptor))) == (0, [])


def test_only_the_present_pipelines_counters_are_recovered():
    counts = lasting()
    hit((old := CounterArray(counts.counter(1, "segment", "name"))).values(range(4)), 0)
    counts.end_pipeline()
    hit((new := CounterArray(counts.counter(2, "segment", "name"))).values(range(8, 12)), 1)
    [last] = counts.read()
    assert (last.pipeline, last.counters) == (2, {"segment": {"name": new.nonzero()}})
    assert (old.nonzero(), new.nonzero()) == ({0: (1, 60)}, {9: (1, 60)})


def test_counters_are_not_known_after_a_crash_amid_a_move():
    counts = lasting()
    hit((counter := CounterArray(memory := counts.counter(1, "segment", "name"))).values(range(4)), 0)
    with memory.moving():
        assert (counts.read()[-1].pipeline, counts.read()[-1].counters) == (0, {})
    assert counts.read()[-1].counters == {"segment": {"name": counter.nonzero()}}


def test_the_packets_of_a_send_that_is_cut_short_are_of_unknown_fate():
    counts = lasting()
    with counts.delivering("app", 3):
        assert counts.read()[-1].counts == {"app": {"switch_failure": 3, "unknown_fate": 3}}
    assert counts.read()[-1].counts == {"app": {"delivered": 3}}


def test_strays_are_recovered_only_while_they_wait():
    strays = Strays(counts := lasting())
    strays.announce({1: "app"})
    strays.put(b"".join(record(0, vxlan_header(vni) + bytes(14)) for vni in (1, 1, 2, 3, 4)))
    strays.take(3)
    strays.disown(4)
    assert counts.read()[-1].strays == strays.uncounted() == {1: 2, 2: 1}
    for _ in range(ANNOUNCED_RETRIES + 1):
        list(strays.age())
        assert counts.read()[-1].strays == strays.uncounted()
    assert not strays.uncounted()


def test_terminated_processes_pass_their_counts_on_until_one_has_had_a_config(tmp_path):
    for boot in ("first", "second"):
        (counts := lasting(boot, tmp_path)).add("app", "no_path", len(boot))
        counts.leave_on_disk()
    third = lasting("third", tmp_path)
    found = [(each.boot, each.counts["app"]["no_path"]) for each in third.inherited]
    assert found == [("first", 5), ("second", 6)]
    third.forget_inherited()
    assert [each.boot for each in third.read()] == ["third"]
    SharedFile(tmp_path, "counts").remove()  # The machine reboots.
    assert lasting("fourth", tmp_path).inherited == ()


needs_shared_memory = pytest.mark.skipif(not has_room_for_counts(), reason="/dev/shm is small")


@needs_shared_memory
def test_killed_processes_pass_their_counts_on_with_no_supervisor(tmp_path):
    for boot in ("first", "second"):
        (counts := lasting(boot, tmp_path / "node")).add("app", "no_path", len(boot))
    third = lasting("third", tmp_path / "node")
    found = [(each.boot, each.counts["app"]["no_path"]) for each in third.inherited]
    assert (found, counts.inherited[0].boot) == ([("first", 5), ("second", 6)], "first")
    assert lasting("other", tmp_path / "another").inherited == ()


@needs_shared_memory
@pytest.mark.parametrize("ending", ["terminated", "deleted"])
def test_no_file_stays_in_shared_memory(tmp_path, ending):
    counts, path = lasting(disk=(disk := tmp_path / "disks" / "node")), SharedFile(disk, "counts").path
    sweep()
    assert path.exists()
    if ending == "terminated":
        counts.leave_on_disk()
    else:
        disk.parent.rmdir()
        sweep()
    assert not list(path.parent.glob(f"{path.name}*"))


@needs_shared_memory
def test_what_finds_no_room_in_shared_memory_is_counted_too_and_never_passed_on_in_part(
    tmp_path, monkeypatch
):
    def is_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    (counts := lasting("first", tmp_path / "node")).add("app", "no_path", 1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", is_full)
        counts.add("app", "too_big", 2)
    assert counts.read()[-1].counts == {"app": {"no_path": 1, "too_big": 2}}
    assert lasting("second", tmp_path / "node").inherited == ()


@needs_shared_memory
def test_a_counter_in_shared_memory_has_all_its_pages_before_a_packet_needs_one(tmp_path):
    counts = lasting(disk=tmp_path / "node")
    region = counts.counter(1, "segment", "name").for_cells(range(100_000))
    assert SharedFile(tmp_path / "node", "counts").path.stat().st_blocks * 512 > region.words.nbytes
