# A rack that was leaving confirmed a VNI's transfer without emptying its sockets

**Found by** reading [the fix for transfers](a-vnis-next-owner-got-the-last-ones-packets.md).

**How it showed.** In a test of one node. In a rolling upgrade a rack leaves its sockets to its successor, and takes configs for a moment longer. It confirmed a transfer then,
so the successor was never told, and would give the last owner's datagrams to the new one.

**Cause.** A rack that has left reads no more, and emptying its sockets did nothing, in silence.

**Fix.** Only a rack that has emptied its sockets confirms. The leader then tells the successor.

**Test.** `test_an_endpoint_that_has_left_confirms_no_transfer` in `tests/emulator/node/test_hosts.py`.

**Cost.** None.
