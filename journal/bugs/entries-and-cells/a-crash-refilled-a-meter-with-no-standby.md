# One crash refilled a meter that had no standby

**Seen.** Found by the promise check, once. A meter's standby was being drained for an edit when its owner was killed, and a whole burst
was green again.

**Cause.** The leader stores a register that has no standby, and keeps its last spare copy until then. It left out all the registers that
Tasuki adds, and so meters' buckets.

**Fix.** It stores buckets too. No flow waits for them, as before, so an owner that is only silent is still replaced at once, from the store.

**Test.** `test_the_buckets_of_a_deployment_with_one_copy_outlast_a_crash` in `tests/cluster/test_lone_registers.py`.

**Cost.** A commit a second for each deployment whose meters are in use and have one holder. A crash then gives back what was spent in
about the last second.
