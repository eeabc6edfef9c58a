# A primary's writes were denied at a change of leader

**Seen.** Found by a check of the clients and connectors. A controller with its stream and its writes on two connections got
`PERMISSION_DENIED` for 167 of 661 writes while leaders were paused, and was never told that it had ceased to be the primary.

**Cause.** A relay waits only for the streams of its own connection, so a write reached the new leader first. The leader also asked who is
the primary before it looked for a receipt, and so could deny a write that was made.

**Fix.** A call with the election id of a primary that lost its stream with a leader waits for that stream, for up to 35 s. A call that is
done gets its answer again, whoever is the primary.

**Test.** `test_a_primarys_write_that_reaches_a_new_leader…` and `test_a_write_that_is_done…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** Such a call waits for those 35 s if its controller never reconnects.
