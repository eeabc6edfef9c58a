# A start after a restore does not wait for left cells

**Seen.** Found by a model that wrote none of the code. A cluster was backed up at count 100, stopped with no leader at 200, and restored. The register's members started 12 s late, and the next count was 101.

**Cause.** By reading: nothing makes the start wait for the members of the generations in `ended_by_restore`.

**Fix.** None was tried.

**Test.** None.
