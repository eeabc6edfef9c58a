# A dead rack blocked guarded edits, and its drops were in no reading

**Found by** a model that wrote none of the code, on a running cluster. [The guard's new rules](../../decisions/what-a-guard-may-conclude.md) caused both.

| how it showed | cause | fix |
|---|---|---|
| Half of the packets went to a rack that was down. A guarded edit got 503 after 62 s, as if nodes did not answer. 0.7.0 judged it in 6 s. | Switches count `no_path` in sweeps, 1.5 s apart. Each sweep looked like a new outage and began the baseline again, which needs 2 s. | Losses begin no new baseline. They are an outage only if no rack or path explains them, and they outnumber what the program delivered and dropped. |
| `GET /verdicts` had `lost` 0 beside 428 drops as `no_path`. | Only racks and hosts were asked, and the drops were at a leaf that ran no segment. | Every switch on the routes is asked for its losses. A reading is whole without them. |

**A wrong guess.** By reading, a tenth of the packets going to a dead rack should have blinded the guard to an edit that drops the rest. It did not, since most readings fall between two sweeps.

**Tests.** `tests/control/test_guard_readings.py`, and `test_the_guard_judges_an_edit_while_a_rack_stays_down` in `tests/api/test_trials.py`.

**Cost.** A guard asks each transit switch four times a second. A silent one delays a reading by up to 1 s, until it is known to be down.
