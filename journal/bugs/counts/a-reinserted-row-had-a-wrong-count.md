# A row that was inserted again had a wrong direct count

**Seen.** Found by a model that wrote none of the code. The leader was killed once the row was live, and the repeat cleared 2,692 of the new row's own packets. When a deadline ended the call instead, the row kept the deleted row's 50.

**Cause.** The row was one commit, and the clearing of its cell a second one after it.

**Fix.** The cell of an absent row is cleared first, which nobody can see, and the batch's receipt says so to a repeat. A batch that has more to do after its rows is finished even if its call is cancelled.
A row that is inserted with a count of its own, or deleted and inserted in one batch, is still set afterwards. If the leader dies in between, its count is set when the batch is repeated, less the packets of that gap.

**Test.** `tests/p4runtime/test_interrupted_writes.py`.

**Cost.** A cancelled call that sets cells keeps its tenant's turn until it ends.
