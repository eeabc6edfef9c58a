# A hop that returned passed a deep queue at a register

**Seen.** A check of the fix for order let a flow queue for 2 s on its backup. When the first hop returned, 650 packets met the register
ahead of 900 earlier ones, unreported.

**Cause.** The `Flush` waited in that queue, and after 1.5 s the packets were taken to be stuck.

**Fix.** An entry whose `Flush` is behind packets for a live link says so, and the wait begins again, for up to 15 s.

**Test.** `test_a_hop_that_returns_waits_for_as_long_as_a_queue_on_the_backup_takes` in `tests/forwarding/test_overtaking.py`.

**Cost.** Later packets wait for as long as the queue takes.
