# A packet was passed on stock switches, with no failure

**Found by** `tests/stock_agent/test_rollouts.py::test_a_register_and_counters_are_kept_exactly_through_edits_drains_and_reads[interpreted]`, once, on a machine with four times as many runnable threads as cores. It is open.

**Seen.** Of 8,443 packets, number 2,048 arrived behind the next seven. The register had met all in order.

**What was tried.** Six runs beside the simulator passed. With eight clusters on four cores the test failed in other ways, as it did on 0.7.0, so that showed nothing. Whether 0.7.0 has this bug is not known.
