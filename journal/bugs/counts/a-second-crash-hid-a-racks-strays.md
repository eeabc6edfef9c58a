# A rack's second crash hid the packets that it had reported keeping

**How it showed.** In seed 51 of the simulator's `--copies`, a rack restarted, kept 21 packets for a port that had no routes yet, and was killed again. It had reported them all, and they were in no count.

**Cause.** A rack's strays were stored only when it was stopped or left.

**Fix.** They are stored with each report, and count as `no_path` once it has restarted.

**Test.** `test_what_a_restarted_rack_has_reported_keeping_is_counted_if_it_crashes_again` in `tests/rollout/test_late_ports.py`.

**Cost.** If the port opens and the rack crashes before its next report is taken in, they count as dropped although some may have arrived.

**Found by.** The simulator, once the fix for backups had changed that seed's history.
