# A copy that an edit had replaced was shown as lost

**Found by** [a large run](../../runs/kestrel-on-many-machines-with-native-backlogs.md), in which the status twice showed a copy as lost for a second although nothing had failed. It was not traced then.

**How it was traced.** The simulator's `--room` lets nothing fail. With `lost_copies` read at every tick, two of its first 13 seeds showed one. That the large run had this cause is likely, and not shown.

**Cause.** On a full fabric an edit replaces its own copies in turns. Between a switch's return and the flip, it is in service and lacks the serving version's segment. That looked like a switch that has come back empty.

**Fix.** A switch that has the pipeline which its present boot was ordered to load lacks nothing by failure.

**Test.** `test_a_copy_that_an_edit_replaces_in_place_is_not_shown_as_lost` in `tests/rollout/test_health.py`.
