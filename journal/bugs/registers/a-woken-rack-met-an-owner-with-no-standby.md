# A woken rack met an owner with no standby

**Found by.** A model that wrote none of the code.

**How it showed.** With two programmable switches, the racks were paused and the standby was drained. The racks woke, and the owner was killed. About 800 counts were given twice.

**Cause.** A silent rack cannot be the standby, but is invited into the routes. The leader left an owner alone unless an earlier holder was out of reach.

**Fix.** Silent racks count as such holders do. The register then gets no owner, and a drain waits for the racks.

**Test.** `test_racks_that_wake_with_no_leader_meet_no_owner_without_a_standby`.

**Cost.** If the standby died instead, racks that wake need a leader before their flows go on.
