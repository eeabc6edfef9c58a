# A dry run with large keys deposed the leader

**How it showed.** A plan with 61 MiB of `key_changes` stalled the leader for 10 s. `tests`, `p4info` and `entries.target` of hundreds of MiB were accepted.

**Cause.** The bound of 8 MiB was checked on the keys that were left after those had been taken out.

**Fix.** `inputs/bounds.py` bounds the program, the entries without their rows, all other keys together, and the white space between them, so that nothing can be left out. It runs before any part is parsed,
also for a controller's P4Info. Stored documents are not held to it, so they still open. Rows that come as the text of commands are now stored in chunks like any others.
The leader also took a request for several plans apart itself, with an object for each of millions of items. A worker does that now.

**Test.** `tests/inputs/test_bounds.py`; `tests/api/test_hostile.py`, `test_a_request_for_millions_of_plans_does_not_swell_the_leader`.

**Found by.** A model that wrote none of the code.
