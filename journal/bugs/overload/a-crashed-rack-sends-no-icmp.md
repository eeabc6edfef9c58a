# Open: a rack that crashes sends no ICMP for the frames that it had let in

**Seen.** A frame grows past the MTU on a switch, and its rack crashes before it has the report. The frame is counted as `too_big`, and its
host is not told. The host's next such frame is answered.

**Cause.** ICMP must quote the frame as it came, and only the rack's process had that. One that is asked to restart [hands those
on](../operations/a-grown-frame-got-no-icmp-in-an-upgrade.md).

**Fix.** None tried. The frames would have to be kept outside the process.

**Test.** `test_a_frame_that_grows_is_answered_though_its_rack_has_crashed` in `tests/emulator/node/test_grown.py` is expected to fail.

**Found by.** Work on that fix.
