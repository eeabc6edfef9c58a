"""A register log that is set back in place, as by `rsync --inplace` or a file system's snapshot."""

from pathlib import Path

import msgspec
import pytest

from tasuki.emulator.engine import append_to_ring
from tasuki.emulator.node.register_log import files
from tasuki.forwarding.machine.registers.log import Membership

RECORD = Membership("a:r0")


@pytest.fixture
def disk(tmp_path):
    yield tmp_path
    files.remove(tmp_path)
    assert not files.witness_of(tmp_path).path.exists()


def begin_a_log(disk: Path, number: int = 0):
    name = number.to_bytes(files.NAME_BYTES)
    files.LogFile.draft(disk, name, 0, ()).take_the_place()
    return files.ring_on_disk(disk, name, 0)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_log_that_is_set_back_in_place_is_known_to_be_old(disk, has_restarted):
    ring = begin_a_log(disk)
    snapshot = {each: each.read_bytes() for each in disk.iterdir()}
    if has_restarted:
        ring = begin_a_log(disk, 1)
    assert append_to_ring(ring, msgspec.msgpack.encode(RECORD))
    assert files.read(disk) == ((), [RECORD], True)
    for path, content in snapshot.items():
        with path.open("r+b") as file:
            file.write(content)
    assert files.read(disk) == ((), [], False)


def test_a_ring_with_no_witness_is_replayed_but_not_vouched_for(disk):
    assert append_to_ring(begin_a_log(disk), msgspec.msgpack.encode(RECORD))
    files.witness_of(disk).remove()
    assert files.read(disk) == ((), [RECORD], False)
