# Open: the packet-ins that a term holds as it ends are lost

**Seen.** Found by a review of the fixes for load, on a busy machine. At 600 packet-ins a second, three changes of the fabric cost a primary that read all the time 489 of them. They are counted as `cpu_unread`, and so
are some that did arrive. Three pauses of the leader at 1,200 a second cost 296 to 853, which is untraced.

**Cause.** An endpoint lends up to 256 at a time and keeps only their number. A change of fabric makes two terms, about a second apart. The middle one fetches a backlog, ends, and writes it off.

**Tried.** Loading the pipeline before the first fetch, so that a term does not wait for a worker with packets in hand. The same run then lost 466, with 256 in one span, so that was not kept.

**What is left to try.** The endpoint keeps the frames until they are settled, and lends the unsent ones again. A term that has ended may be unable to say which those are, so it would take numbers,
by which a relay passes over those that it has had, as an endpoint does for packet-outs.

**Test.** `test_the_packet_ins_that_a_term_holds_as_it_ends_are_not_written_off` in `tests/p4runtime/test_fetching.py` is expected to fail.
