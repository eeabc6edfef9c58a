# A woken owner ran its whole backlog, and then dropped it

**Seen.** A check of the receipts found it: in 4 of 5 freezes of a machine, all 250 packets that its rack had taken in were dropped. The
receipts had caused it.

**Cause.** What an owner runs without a receipt was bounded in ticks, and a backlog is run before the first.

**Fix.** A datapath that finds itself half a fence time late takes no packet until Python has heard of that. Its owners then hold their
packets until a new receipt has come.

**Test.** `test_after_a_standstill_no_packet_is_taken_before_python_has_heard_of_it` in `tests/emulator/datapath/test_datapath.py`, and
`test_an_owner_that_has_stood_still_runs_its_backlog_only_after_a_new_receipt` in `tests/forwarding/test_standbys.py`.

**Cost.** One round trip after a standstill.
