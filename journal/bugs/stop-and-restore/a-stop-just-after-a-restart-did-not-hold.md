# A stop just after every node had restarted was answered, and did not hold

**Seen.** During work on [the fix for a signal during the start](a-signal-during-the-start-lost-registers.md). The stop was
answered with all saved, and the cluster then started by itself. To shut it down on that word would have lost its registers.

**Cause.** A stop ends once no node in reach has the boot that is stored for it. Just after a restart that is so already.

**Fix.** A stop first waits until the leader has stored a new boot.

**Test.** `test_a_stop_just_after_every_node_has_restarted_holds` in `tests/rollout/test_stops.py`.

**Cost.** None.
