# Open: a restore can set an unchanged deployment's registers back

**Seen.** Found by a model that wrote none of the code, twice in each of two ways. A running cluster's backup was taken while its switches still loaded after a start, or while an edit rolled out. Restoring it took a cell from 100 back to the backup's 10.

**Cause.** By reading `rollout/operations/restoring.py`. Present cells are kept only for `in_switches(saved)`, which is empty until routes are committed. And `_has_same_versions` compares all releases, of which a rollout has two.

**Fix.** None tried. It could keep every register if the backup has no stop, and compare only the acknowledged versions.

**Test.** None. A `reprogram_ms` of 12,000 makes the window wide.
