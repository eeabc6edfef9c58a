# Open: a planned stop does not count what a rack keeps for a port that has yet to open

**Seen.** In one seed of 270 of the simulator's `--stops`, a rack had restarted and had no routes yet when the cluster was
stopped. Two packets that it had read were gone after the restart, and counted nowhere.

**Cause.** A rack counts such strays only once it gives them up, which takes 20 s for an announced port. The stop neither
waits for that nor asks for it.

**Fix.** Not tried yet. The stop should tell racks to give their strays up, and wait for that report before it
saves the counts.

**Test.** `test_a_stop_counts_the_packets_that_wait_at_a_rack…` in `tests/rollout/test_stops.py`, which is expected to fail.

**Cost.** None yet.
