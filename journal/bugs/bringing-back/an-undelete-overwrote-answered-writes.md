# An undelete overwrote answered writes, and acted twice when repeated

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** A write that was answered while 40,000 rows went back in was overwritten. If the leader died meanwhile, the repeat made a second version and discarded the write. Three copies of one request got version 1, somebody else's version 2, and 404.

**Cause.** The deployment existed, and took writes, for the seconds in which its rows were replayed. The key was stored only at the end, and a repeat was answered from the present state.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). The deployment appears with all its rows, and the same commit stores an edit's receipt.

**Tests.** `tests/api/test_history.py`: `test_an_undo_that_a_leaders_death_cuts_short_serves_only_once_it_has_all_rows`, `test_a_deletion_stays_undoable_while_its_name_or_its_vni_is_taken`.
