# A drain's detour kept borrowed room for good

**Seen.** In a run of fresh seeds by the project's lead: `--writes`, seed 4200489. A first version never went live while a drain lasted, since another
deployment's way round that drain was on the links that it had reserved.

**Cause.** A passing detour may borrow the room of a release that waits for it. A failure kept one such loan alive. A claim for maintenance then routed that
borrower along with others, and all that are routed together may use what any of them has borrowed.

**Fix.** No loan is carried on while a switch is leaving for maintenance, or has left.

**Test.** `test_a_detour_for_maintenance_does_not_keep_borrowed_capacity` in `tests/rollout/test_beside_a_drain.py`.

**Cost.** Such a drain may be `blocked` for want of room, where it was granted at the other's cost.
