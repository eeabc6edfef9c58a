# A planned stop did not count what a rack kept for a port that had yet to open

**Seen.** Found while stops were being mended. In one seed of 270 of the simulator's `--stops`, a rack had restarted and had no routes yet when the cluster was
stopped. Two packets that it had read were gone after the restart, and counted nowhere.

**Cause.** A rack counts such strays only once it gives them up, and none before its first config. The stop neither waited for
that nor asked for it. It could not have asked, since a rack that has just restarted takes no config until its boot is stored.

**Fix.** A rack reports how many it keeps for each VNI, as promptly as drops. A stop stores that with the rack's tally, and so
does the last report of a rack that leaves for an upgrade. If the same process starts again, they enter or are given up as
before. If another does, they are counted as `no_path` for the deployment that has the VNI.

**Test.** `test_a_stop_counts_the_packets_that_wait_at_a_rack…` in `tests/rollout/test_stops.py`, and
`test_a_stop_counts_what_a_rack_keeps…` in `tests/cluster/test_planned_stop.py`.

**Cost.** A stop takes a second more if some port is not open. Reports and tallies have the new field `strays`.
