# An unfinished checkpoint kept its room for good

**Seen.** Found by a model that wrote none of the code. With an etcd of 16 MiB and a register of 6.5 MiB, the leader was killed while a stop stored that register. Every later stop said that the store had no room.

**Cause.** The pieces of the half-written record went only with the next checkpoint, which now did not fit.

**Fix.** A leader that has replayed the ledger deletes unfinished records, and any from before the last checkpoint.

**Test.** `test_a_new_leader_frees_the_room…` in `tests/store/test_term.py`.
