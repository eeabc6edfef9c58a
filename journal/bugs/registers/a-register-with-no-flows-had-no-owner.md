# A register could not be read while no packet could reach it

**Seen.** A check of the core drained the only rack of a deployment, with leave to drop. Each read of its register got 503, although the
owner was in service.

**Cause.** An entry with no source closes, and only an open one serves controllers.

**Fix.** An owner's entry that has never had a source stays open until it is superseded.

**Test.** `test_an_owner_that_no_packet_can_reach_still_serves_controllers` in `tests/forwarding/test_standbys.py`.

**Cost.** None.
