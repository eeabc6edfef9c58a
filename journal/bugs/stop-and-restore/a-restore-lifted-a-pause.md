# A restore lifted a pause, and its rows outlived an undo

## The pause

**Cause.** `store restore --only` pauses the rollout while it writes the rows, and then resumed it, whoever had paused it. To resume only what it had paused itself was not enough: the repeat of
a restore that was cut short finds its own earlier pause.

**Fix.** The commit that pauses with an edit sets `is_paused_by_an_edit`, and any request to pause or resume clears it. A restore lifts only such a pause. A pause from an earlier release stands.

**What stays.** The backup's rows are writes, so they reach the version that serves too, and an undo is refused until the restored version is live. Behind a pause that lasts, so does this.
The command says so. Rows that belong to one version alone would have to come with its acknowledgement.

## The rows

**Seen.** By the test of that repeat: after a second restore and an undo to before both, 63 of the backup's rows were still there.

**Cause.** An undo took out the backup's rows that it found in the latest version. A later version that replaced the entries had set them aside as writes, so the undo brought them back, and over the writes that the restore had discarded.

**Fix.** For an undo of the restore, such rows count as withdrawn, like those of a held undo (`withdraw_rows_of_backups`). Nothing stored changes.

**Tests.** `tests/api/test_history.py`.
