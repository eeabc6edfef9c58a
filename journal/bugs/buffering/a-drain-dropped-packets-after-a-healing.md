# A drain dropped the packets that waited for a cut which had healed

**Seen.** 744 copies that were sent 0.4 to 3.9 s after a healing were dropped as `no_path`. The promise check found it.

**Cause.** They waited for switches that the leader had yet to hear again, on a switch that an edit then claimed. One that is to be emptied
kept no packets for silent switches.

**Fix.** It keeps them for silent switches that answer their neighbours' probes, until the sweeps that are due anyway.

**Test.** `test_packets_for_a_rack_whose_cut_has_healed_outlast_a_drain…` and `test_that_drain_ends_even_if…` in
`tests/rollout/test_healing.py`.

**Cost.** If only the control plane misses those switches, such a drain or edit takes up to 20 s longer.
