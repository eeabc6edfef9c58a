# VERIFY_AND_COMMIT ran the new pipeline on the old registers

**Seen.** Found by a check of the clients and connectors. Some twenty packets met the new version with the old register's value. If the
caller gave up after the acknowledgement, registers and counters kept their values for good.

A review of the fix for unused registers found that one which the new pipeline only declared was not cleared either.

**Cause.** The call itself cleared them, once the version was live.

**Fix.** Such a version has registers with new ids. Its counts are [kept apart](a-commit-wiped-its-own-counts.md).

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_commit_whose_caller_gives_up_still_clears_counters_and_registers`.

**Cost.** A program with registers is rolled out even if it is the same. A deployment's record has one more field.
