# A restore gave away the room of a way round a dead switch

**Seen.** During work on [the fix that reserves detours](stop-gave-away-a-detours-room.md). In the test, a link of 3 Mbit/s was
given 4.16. It turned out to need no drain: one dead switch is enough.

**Cause.** Only its routes hold the room that a repair takes. A restore ends those, so another deployment could be admitted onto that link
before the first had started again.

**Fix.** A stop and a restore note what each deployment's routes carry beyond its reservation, as `load_at_stop`. That is charged to it
until it has routes again. Room that was only borrowed is left out, and a restore is never refused for it.

**Test.** `test_a_restore_overloads_no_link_although…` and `test_a_way_round_a_dead_switch…` in `tests/rollout/test_stops.py`.

**Cost.** A stored deployment has one more field. Until the start, others are refused that room, as they were before the stop.
