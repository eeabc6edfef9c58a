# A checkpoint filled the store for good

**Seen.** Rows took a third of a small etcd and were modified. No leader could then commit, even a deletion.

**Cause.** A checkpoint needs room beside the last one and a log as long, and admission did not count that. Deleted values also stayed until
the log had grown as long as they were.

**Fix.** Admission keeps room for the next checkpoint. One is due once garbage outweighs the map, or an eighth of the store. Counting that
room while the last checkpoint was still in etcd's history gave 429 at 27%, so for 4 s [the old records' room is set against it](repeated-writes-crept-past-the-stores-limit.md).

**Test.** `tests/store/test_term.py` has the estimate and the freeing. The full store was tried only outside the suite, on an etcd of 48
MiB.

**Cost.** A store of mostly written entries gives 429 at about 40%.

**Found by.** A model that wrote none of the code.
