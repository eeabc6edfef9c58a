# With no leader, a rack's restart held up the flows between other racks

**Seen.** A check of the fix for dead ends restarted one of three racks while the leader was paused. The others' flows waited for 4 s, and
at 30,000 packets a second 25,000 were dropped. That fix had caused it.

**Cause.** A neighbour that no longer had a generation was taken for proof of later routes, for which the ports then waited. One that has
restarted has none either.

**Fix.** `Unbind` says whether its sender has held so recent a generation since it started. If not, no port waits.

**Test.** `test_the_restart_of_one_rack_holds_up_no_flow_to_another` in `tests/forwarding/test_rebinding.py`.

**Cost.** If a node restarts, gets later routes, and the leader then dies before the ports have them, they still wait.
