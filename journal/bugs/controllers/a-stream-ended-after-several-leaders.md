# A stream ended after several changes of leader

**How it showed.** With the leader frozen every few seconds, the primary's writes were denied after the eighth change.

**Cause.** The relay tries a stream again for 30 s, and that time began anew only after an attempt of over 9 s. A row of
short terms therefore counted as one long failure, although each leader had answered the bid.

**Fix.** The time also begins anew whenever a leader has answered the stream's bid.

**Test.** `tests/p4runtime/test_leader_changes.py`, `test_a_stream_outlasts_any_number_of_leaders_that_each_answer_its_bid`.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
