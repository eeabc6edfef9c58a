# A deployment with many ports killed its switches, and lost its register

**Found by** a model that wrote none of the code, which ran 600 unequal tenants on 0.7.0.

**How it showed.** With no fault, a small tenant's arrival made both holders of a 200-port deployment end themselves with SIGALRM. With `--no-restart` the register began again at 0. One holder died from 64 ports on, and the limit is 511.

**Cause.** A last segment has an entry for each port, and each entry a group for each port. `Leave` and `Refuse` come one for each entry, and each rebuilt the rules of all entries. That is cubic, and was all done in one turn, which the watchdog took for a hang.
The same mistake was in `_vacate_hops`, `Leaves.retire`, `lift_refusals`, `DeadEnds.hear`, `is_cut_off`, the list of barriers, `places_of`, the waits for resumed packets, the order of `Deliver` entries, `policer_of`, `Intake.sources` and the native `open_piece`.

**Fix.** [Entries share their groups to ports, news is acted on in batches, and a turn is bounded](../../decisions/a-short-turn.md).

**Test.** `tests/forwarding/test_wide.py` counts the machine's calls at 12 and at 48 ports, through rides, losses, a cut and an edit. It also runs the random schedules of outages with shared groups, and turns that end at random.

**Cost.** See the decision.
