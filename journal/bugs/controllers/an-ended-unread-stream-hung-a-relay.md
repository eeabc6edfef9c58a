# An ended, unread stream hung a relay's calls

**Seen.** Found by a model that wrote none of the code. After a change of leader, no Write on that connection was answered.

**Cause.** Calls waited for every session to be back, and this one would never join a leader again.

**Fix.** A session is forgotten once it has ended, while its last messages still wait to be read.

**Test.** `test_no_call_waits_for_a_stream_that_has_ended_and_is_not_read`.

**Cost.** None.
