# An edit counted on copies behind a drained switch

**Seen.** In a run of fresh seeds by the project's lead: `--liveness`, seed 4200218. A drain had cut some switches off from the racks. An edit whose copies
take turns was then acknowledged, and never went live.

**Cause.** The rehearsal judges a drain by the flows that it newly strands. It compared with the routes of the fewest copies on the way. Those copies were all
behind the drained switch, so every flow was stranded already, and no drain seemed to do harm.

**Fix.** Routes that strand flows no longer stand in for those with more copies. And it is an obstacle if the evictions themselves strand a flow.

**Test.** `test_no_edit_is_acknowledged_that_counts_on_copies…` in `tests/rollout/test_beside_a_drain.py`.

**Cost.** Such an edit is placed elsewhere, or refused.
