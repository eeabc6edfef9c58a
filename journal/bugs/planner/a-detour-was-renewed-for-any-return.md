# A detour was thrown away whenever any switch came back

**Found by** a model of 600 unequal tenants, which counted why ordered routes were not used.

**How it showed.** In one wave of 60 arrivals, 427 of 2,148 routings were thrown away as flawed. After three such orders the step searched for itself, and waited.

**Cause.** While a rack's other uplink or a segment's other copy is being reprogrammed, the one that is left is a single point of failure. That counted as a flaw, and flawed routes might gain from any switch that returns. On a busy fabric one returns all the time.

**Fix.** `rollout/view/flaws.py`. A failure that takes all that is left of such a set is no flaw while the others are away, as it already was none beside a drain for maintenance. It becomes one the moment they are back.
Routes whose registers have a weak standby, or no arbiter, get no such excuse, since any switch might do better.

**Test.** `tests/rollout/test_flaws.py`. The same wave then threw 7 of 936 away, though other changes had cut the routings by then.
