# One long-paused deployment of 0.3.0 kept the whole store from opening

**Seen.** Every term ended with a `KeyError`, and so did those after a restore of its backup.

**Cause.** 0.3.0 kept ten versions, even if an earlier one served. The conversion looked that version up, and any error in it came before
the leader's first commit.

**Fix.** `persistence/opening.py` runs each step for one deployment on a draft. A step that raises is dropped and reported, and pauses that
deployment's waiting edit. A restore runs the same steps first. Key changes come from the two catalogs if the serving document is gone.

**Test.** `tests/cluster/test_waiting_edits.py`.

**Cost.** None. P4Runtime describes such a version by the next one that is kept.

**Found by.** A model that wrote none of the code.
