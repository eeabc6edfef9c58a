# An answered write was not live in a partition

**How it showed.** A machine was cut off with a rack and a copy of the first of two segments. A write got 200. All 200 packets
sent after it were delivered, once the cut healed, with the old row.

**Cause.** Writes did not wait unless every segment had a copy out there. But the first stamps the packets, and they are buffered
and resumed.

**Fix.** Writes wait while a packet from such a rack could reach a copy of the first segment (`still_carrying`).

**Test.** `test_no_write_is_answered_while_a_rack_that_is_cut_off_could_stamp_the_old_entries` in
`tests/simulator/test_writes.py`.

**Cost.** That deployment's writes are durable but get 503 until the rack answers or is known to be dead. To drop such packets on
resuming would avoid that, and was not built.

**Found by.** The independent review of partitions in 0.3.0.
