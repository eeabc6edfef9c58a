# An edit and a quick undo sent acknowledged digests again

**Seen.** Found by a check of the clients. After an edit and its undo, all 100 digests of the last seconds came again, with no new packet.

**Cause.** The old segment was still loaded, with its digests. The leader had forgotten how far it had read them when the host left the
routes.

**Fix.** It remembers that for each host. It also goes on asking a host for 2 s after it has left the routes, so that its last digests are
not left behind.

**Test.** `test_a_host_that_an_undo_brings_back_is_not_asked_for_its_old_digests` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** None.
