# A stop gave away the room of a detour, and the start overloaded a link

**Seen.** The simulator's `--stops`, seed 22, in a run of the whole suite. A deployment went round a drained switch and round one that
was being reprogrammed. Another was admitted during the stop, onto the same link, and the first one's start overloaded that.

**Cause.** A stop reserved a way round only if it avoided nothing but drained switches.

**Fix.** A stop and a restore reserve any harmless way round a drained switch, unless the release has one reserved already.

**Test.** `test_a_way_round_a_drain_keeps_its_room…` in `tests/rollout/test_stops.py`. Its restore failed before.

**Cost.** That room stays reserved until the maintenance ends. A way round a dead switch [is kept in another way](a-restore-overloads-a-second-detour.md).
