# Open: packet-ins expire while no leader fetches them

**Seen.** Found by the promise check. A primary that read all the time missed 14 packet-ins, at the steps of a change of the fabric. They
were counted as `cpu_unread`.

**Cause.** A change of the fabric begins a new term, and nothing is fetched for about 2 s. Packet-ins wait for 1 s, whether it is the
controller or the leader that keeps them waiting.

**Fix.** None tried. An endpoint would have to tell a leader that is away from a controller that is.

**Test.** `test_packet_ins_outlast_a_leader_that_fetches_none_for_a_while` in `tests/p4runtime/test_leader_changes.py` is expected to fail.

**Cost.** None.
