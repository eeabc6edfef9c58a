# Answers that nobody read were held without bound

**How it showed.** Found by reading the code. A request gave up its turn before its answer was sent, so each of a
tenant's connections could make the leader hold a document of 64 MiB, or a copy of a table's keys.

**Cause.** The turn covered only the making of an answer.

**Fix.** A long answer keeps its turn until it is sent, goes in pieces, and is broken off when its token ends or after
60 s in which the reader took none.

**Test.** `tests/p4runtime/test_ended_tokens.py`.

**Cost.** Eight slow downloads make a tenant's other reads wait.
