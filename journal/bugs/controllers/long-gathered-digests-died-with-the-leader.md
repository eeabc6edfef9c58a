# Digests that were gathered for over 3 s were lost with their leader

**Seen.** Found by a check of the clients and connectors, from reading the code. A list that waits for its `max_timeout_ns` is only in the
leader's memory.

**Cause.** A switch passed over digests older than 3 s, so the next leader could not fetch them again.

**Fix.** A first fetch reaches back by the digest's `max_timeout_ns` as well. A switch still has only its last 4,096.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_digest_is_fetched_for_as_long_as_an_earlier_leader_may_have_gathered_it`.

**Cost.** With a long time-out, a new primary gets more digests twice.
