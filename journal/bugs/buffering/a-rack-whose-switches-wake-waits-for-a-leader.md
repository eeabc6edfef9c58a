# Open: a rack whose switches wake with no leader carries nothing until there is one

**Seen.** Found by the promise check, in three runs. Both switches of a rack were paused until the leader had stranded its flows, and woke
while there was no leader. Packets waited for up to 19 s, and then arrived. A paused node is to carry traffic 0.2 s after its return.

**Cause.** The last routes leave silent switches out. Flows with no other path are buffered for the next routes, which only a leader lays.

In seed 9 of the simulator's `--paths`, they were dropped instead. That rack had been cut off while its deployment had no copy,
and its routes of that time buffer nothing.

**Fix.** Since 0.6.0 a rack that has lost its controller buffers where it was told to drop, so nothing is lost. None was tried for the wait. The routes would have to keep a path through a silent switch, as an invitation does for an endpoint.

**Test.** `test_a_rack_whose_switches_wake_carries_traffic_with_no_leader` in `tests/rollout/test_returning.py` is expected to fail.
The next one shows that the loss is mended.

**Cost.** None.
