# A listing ended with its leader

**How it showed.** `tasuki entries list` printed 1.8 of 22.5 MB and exited with 1 when the leader was killed.

**Cause.** The client repeated a request only until its answer began.

**Fix.** It asks again, and goes on if the new answer begins with the bytes that it has had. Those include the revision, so two moments are never joined. After a write meanwhile it still fails, and says why. Reading the whole answer first would mend that too, but rows are promised as they come.

**Test.** `tests/api/test_patience.py`, `test_a_listing_goes_on_where_the_last_leader_broke_it_off`.

**Found by.** A model that wrote none of the code.
