# `--keep-tokens` revived a token that had stopped before the backup

**Found by** a model that wrote none of the code, on a real cluster, before the option was released.

**Seen.** A restore after a lost store stopped a leaked token. A later backup was moved to a new store with `--keep-tokens`, since no token had ended since. The leaked one worked again.

**Cause.** The option lifted the doubt from every token, also from one that the backup itself had in doubt. The operator vouches only for the time since the backup.

**Fix.** A doubt that the backup has stays.

**Test.** `tests/rollout/test_reverting.py`, `test_after_a_lost_store_no_token_works_until_the_operator_vouches_for_it`.
