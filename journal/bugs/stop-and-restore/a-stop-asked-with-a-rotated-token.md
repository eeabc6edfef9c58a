# A planned stop went on asking with a token that a rotation had ended

**Seen.** Found by a check of the operator's tools. `tasuki up` exited with 1 after 17 s and said that no leader had saved anything, though
all was saved.

**Cause.** It took the operator's token once, and took each 401 for there being no leader.

**Fix.** Each attempt has the present token.

**Test.** `test_a_stop_goes_on_with_the_token…` in `tests/cluster/test_planned_stop.py`.

**Cost.** None.
