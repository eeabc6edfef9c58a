# A contained fault left half a decision in the draft

**How it showed.** By reading. It was not seen on a cluster.

**Cause.** `Situation.containing_faults` caught an exception, and the step went on to store whatever the block had written until then, such as half a commit.

**Fix.** The block's writes are undone. Serials that it took stay taken, and the leader's memory of attempts is not rolled back.

**Test.** `test_a_contained_fault_leaves_nothing_half_done_in_the_draft`, in `tests/rollout/test_time_slices.py`.

**Cost.** Each block copies the state's plain tables, and the indexed tables that have changed since the last block.

**Found by.** A model that wrote none of the code.
