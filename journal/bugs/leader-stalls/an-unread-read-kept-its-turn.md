# A Read that nobody took kept its turn

**Seen.** By reading, in a check of tenants' isolation. Eight P4Runtime Reads whose callers had stopped reading would hold up all of their tenant's reads for as long as the term lasted.

**Cause.** HTTP breaks an answer off after 60 s with no progress. gRPC had no such limit.

**Fix.** Each message of an answer must be taken within 60 s, at the leader and at a relay. Streams take no turn, and have no limit.

**Test.** `test_a_read_whose_caller_takes_nothing_ends_and_so_gives_up_its_turn` in `tests/p4runtime/test_fetching.py`.

**Cost.** A controller that pauses for a minute in a large Read gets `DEADLINE_EXCEEDED`.
