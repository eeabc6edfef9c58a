# A second select swapped a value set's members

**Seen.** Found by a model that wrote none of the code. An edit added a select that looks a set up for replies, with its keys the other way round. The written members were swapped.

**Cause.** The code that has members follow reordered fields compared only the last select of each version.

**Fix.** Selects are paired by their states. Fields have moved only if the keys of every such pair have.

**Test.** `tests/control/test_followed_value_sets.py`.
