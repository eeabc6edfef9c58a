# A stop with no leader lost every register

**Found by.** A model that wrote none of the code. It read the documents.

**Seen.** After 15 s with no leader, 10 s with no controller, or a second Ctrl-C, `tasuki up` ended its switches. Registers then started from zero. So they did when several machines were shut down with no `cluster stop`.

**Cause.** Only a leader could save cells.

**Fix.** [Nodes leave their cells on disk](../../decisions/cells-left-on-disk.md).

**Test.** `tests/cluster/test_left_cells.py`.

**Cost.** See the decision. Such a stop still loses the latest counts, as a crash does.
