# A drain of large registers dropped packets

**How it showed.** Draining the owner of 4.9 MB of registers, on links of 20 Mbit/s, dropped about 2,000 of another tenant's packets.

**Cause.** Register writes ignored a link's credit but were charged to it, and packets that found none were dropped.

**Fix.** Writes wait for credit in their deployment's queue, on every hop, and packets wait too. A snapshot is still one message, so
it is applied whole.

**Test.** `test_register_writes_wait_for_credit_and_other_deployments_packets_pass_them` in `tests/forwarding/test_outbox.py`.

**Cost.** Others wait while one register's snapshot crosses: half a second for 1.2 MB at 20 Mbit/s. A standby trails further while
its link is short.

**Found by.** The independent review of the packet engine in 0.3.0.
