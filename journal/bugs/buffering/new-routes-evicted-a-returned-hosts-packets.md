# New routes evicted the packets of a host that had returned

**Found by** the promise check, and traced in seed 62 of the simulator's `--paths`.

**Seen.** A host was cut off with its rack, and missed an edit of entries. All that it had buffered was lost after the healing, and so were 61 packets of another tenant.

**Cause.** The first new routes made it a host again. It had to give up its old routes to make room for the new banks, before any `Resume` could take their packets.
Removing open routes also ends the link that all tenants share.

**Fix.** Such a switch is no host until its old routes have closed there, unless it has a segment's only copy. Keeping both banks was tried first, and passed in
the simulator. It was undone: nothing has checked that those two fit together, and a real switch would refuse the config.

**Test.** `test_a_host_that_was_cut_off_with_its_rack_loses_no_packet_sent_after_the_healing` in `tests/rollout/test_returning_machines.py`. It is still expected
to fail for a switch that was given up, whose routes must be fenced.

**Cost.** One more generation after such a return.
