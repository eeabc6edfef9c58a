"""A register log that is set back in place, as by `rsync --inplace` or a file system's snapshot."""

import msgspec

from tasuki.emulator.engine import append_to_ring
from tasuki.emulator.node.register_log import files
from tasuki.forwarding.machine.custody.log import Membership
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("The seal, the ring's inode and the boot are as they were, so the log passes as whole.")
def test_a_log_that_is_set_back_in_place_is_known_to_be_old(tmp_path):
    name = bytes(files.NAME_BYTES)
    files.LogFile.draft(tmp_path, name, 0, ()).take_the_place()
    ring = files.ring_on_disk(tmp_path, name, 0)
    old = bytes(ring)
    assert append_to_ring(ring, msgspec.msgpack.encode(Membership("a:r0")))
    with (tmp_path / "cells.ring").open("r+b") as file:
        file.write(old)
    _, records, is_whole = files.read(tmp_path)
    assert not records
    expect_once_mended(not is_whole)
