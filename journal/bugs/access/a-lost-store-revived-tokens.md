# A restore after a lost store revived ended tokens

**Found by** a model that wrote none of the code. The first case was known.

**How it showed.** A tenant's token was replaced after a backup, the store was lost, and the restore made the old token work. And when Monday's backup was restored, edited, and then replaced by Tuesday's, a named token that was removed on Monday night went on working.

**Cause.** A backup's tokens were trusted unless the replaced store knew better. That store counted as knowing if it had the same identity and a higher serial, which a store from an older backup soon has.

**Fix.** `keep_tokens_ended` trusts only a store whose lineage has been through the backup. Otherwise it deletes the named tokens and marks every tenant's as in doubt. The mark is stored, so a second restore does not lift it. `--keep-tokens` is how the operator vouches for them.

**Options.** Recording the doubt as an end is simpler, but an operator who restored from a script would then have to hand every tenant a new token. Keeping ends outside the store only moves the loss to another disk.

**What it leaves.** A copy of the store's file that is later than the backup, and earlier than a token's end, cannot be told from the real store.

**Test.** `test_after_a_lost_store_no_token_works_until_the_operator_vouches_for_it` in `tests/rollout/test_reverting.py`, and `test_the_backup_is_restored_to_a_new_store` in `tests/cluster/test_state_of_schema_6.py`, which used to expect the revival.

**Cost.** A move to a new store needs `--keep-tokens`.
