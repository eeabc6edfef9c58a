# An undo discarded every write once a meter had rates

**How it showed.** A controller inserted 50 routes and gave a meter rates, which makes a version. After `tasuki rollout
undo` none of the routes was left.

**Cause.** The restored document did not name the meter, so the rows of its hidden table of rates did not fit, and all
entries were replaced.

**Fix.** An undo that keeps the entries also keeps the named meters and digests.

**Test.** `tests/p4runtime/test_keeping.py`, `test_an_undo_past_a_controllers_edit_keeps_what_it_wrote`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
