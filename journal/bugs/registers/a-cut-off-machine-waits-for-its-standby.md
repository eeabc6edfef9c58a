# Open: a cut-off machine waits for a standby on another

**Found by** a tester that wrote none of the code.

**Seen.** No packet arrived between a machine's own racks during a cut of 30 s. 0.5.0 delivered them all.

**Cause.** The standby is now another machine's rack, and there is no arbiter.

**Fix.** None has been tried. The standby stays, since without it the machine's crash undid shown writes.

**Test.** `test_a_machine_that_is_cut_off_serves_its_own_racks`, which is expected to fail.
