# A test sent a packet while its only switches were empty

**How it showed.** `test_digests_on_a_switch_that_stays_dead_are_counted_at_its_death_and_only_once` failed in 2 of 25 runs on busy cores, and then in 1 of 40. A packet that was sent after both hosts had restarted never arrived.

**Cause.** The packet was counted as `no_path`, and had none. The test sent it as soon as the two switches answered. They were empty, and the first had its segment again 1.2 s later.
The routes that buffer packets meanwhile were committed 60 ms after the second switch answered, so the test usually lost the race with them and passed.

**A wrong guess.** `stranded` might end at a commit that the racks have yet to hear of. In the simulator it does not, even with `reprogram_ms` 0: the racks turn to the buffering routes first.

**Fix.** The test sends its packet once the status shows no stranded flow, and asserts all that it did before.
`test_packets_are_kept_from_the_moment_that_a_rebuilt_copy_is_loaded`, in `tests/rollout/test_dead_links.py`, covers the buffering.

**Found by.** A model that wrote none of the code.
