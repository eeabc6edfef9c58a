# VERIFY_AND_COMMIT ran the new pipeline on the old registers

**Seen.** Found by a tester of the clients and connectors. Some twenty packets met the new version with the old register's value. If the
caller gave up after the acknowledgement, registers and counters kept their values for good.

A review of the fix for unused registers found that one which the new pipeline only declared was not cleared either.

**Cause.** The call itself cleared them, once the version was live.

**Fix.** Such a version has registers with new ids. That its counters are to be cleared is stored with its acknowledgement. The call, any
later read or write of a counter, or the leader does that, in the commit that takes the note away. **Still open:** what the version's first
packets count before it is live is cleared too. To tell their counts from the old version's, each segment would need a new id, and so a
reprogramming and room for two, which a full fabric would refuse. That was not tried.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_commit_whose_caller_gives_up_still_clears_counters_and_registers`.
`test_a_commit_does_not_clear_what_its_own_version_has_counted` is expected to fail.

**Cost.** A program with registers is rolled out even if it is the same. A deployment's record has one more field.
