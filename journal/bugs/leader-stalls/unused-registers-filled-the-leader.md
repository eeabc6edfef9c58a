# One tenant's unused registers filled the leader

**Seen.** Found by a check of the fix that keeps an unused register's cells. Each version used ten new registers and still declared the old
ones. The leader grew by 24 MB an edit, to 1.6 GB.

**Cause.** They take no room on a switch, so no quota bounded them.

**Fix.** A version whose unused registers would keep over 64 MiB is refused, and they are named.

**Test.** `test_the_cells_that_unused_registers_keep_are_bounded` in `tests/control/test_builds.py`.

**Cost.** Such a version used to be accepted, and those cells were thrown away.
