# A restore lost packets uncounted, and brought back old cells

**Seen.** A check of the operator's tools restored a running cluster five times under traffic: 31 packets were lost, and 18 counted. And a
register with one copy came back with the cells that it had at the backup, though registers start afresh.

**Cause.** A restore forgets the running generations, so they never close and their balance is never read. And the store has come to hold
running copies of registers that have no standby.

**Fix.** Packet counts go on from the state that is replaced, if that is the same store's. When a deployment's first new routes are
committed nothing is in flight, so what has entered and not come out is booked as `switch_failure`. The stored cells of registers that were
in use are dropped. To stop the cluster first lost: a restore that is killed would leave it stopped.

**Test.** `test_the_packets_that_a_restore_loses_are_counted` in `tests/rollout/test_stops.py`, and `test_a_restore_starts…` in
`tests/rollout/test_keepers.py`.

**Cost.** A stored deployment has one more field. A rack that is silent through the restore makes the figure inexact by what it has not
reported. Nothing is booked for a backup of 0.3.0, or of a store that was lost, since nothing says that the running routes are its own.
