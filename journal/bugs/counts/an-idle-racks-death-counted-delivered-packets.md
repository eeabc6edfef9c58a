# An idle rack's death counted delivered packets as lost

**How it showed.** An idle rack died with one leaf. All 3,000 packets that other racks had exchanged became `switch_failure`.

**Cause.** The bound counts from the rack's last report, and an idle node made none.

**Fix.** An endpoint with ports, and a switch that may make copies, reports every 2 s. A report that changes nothing is not saved.

**Test.** `test_a_node_where_packets_may_enter_reports_though_it_is_idle` in `tests/emulator/node/test_reporter.py`.

**Cost.** One small report every 2 s from each such node. The last few seconds of traffic can still be counted.

**Found by.** The independent review of forwarding in 0.3.0.
