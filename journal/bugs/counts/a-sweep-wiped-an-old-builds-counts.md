# After an upgrade, a sweep wiped the direct counts of live rows

**Seen.** Found by a check of the fixes for counters. A table of 5,000 rows came from 0.3.0 by a planned stop. Seconds later its counter
was empty, and no loss was reported.

**Cause.** The sweep of deleted rows' counts is new. A catalog of 0.3.0 does not say which tables count, and was taken to have none.

**Fix.** A schema says whether it knows that. No deployment is swept while one of its versions does not.

**Test.** `tests/control/test_forgetting.py`.

**Cost.** Deleted rows' counts are kept until such a deployment has been split again.
