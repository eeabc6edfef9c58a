# SQLite's reserve went to a growing file, and was kept from the registers

**Seen.** Two faults of the first design, neither in a release.

- Another file filled the disk and went on growing. Within 10 s `store.db-reserve` was empty. A deletion got 503, and a planned stop failed.
- On a disk of 16 MB, a kill of all processes lost a register's cells, which 0.7.0 kept.

**Cause.** The reserve kept exactly 3 MB of the disk free. Each heartbeat gave more to whoever had taken the last 3 MB. And it took all above 3 MB, while a switch's log of its registers needs 4.1 MB at once.

**Fix.** It is taken only while 32 MB stay free. A write that fails for room is repeated after a checkpoint, which lets SQLite write its log in place. Only if that fails too is the reserve lent, and what is left is taken back at once.

**Test.** `test_the_reserve_neither_goes_to_other_files_nor_starves_them`, in `tests/store/test_peak_room.py`.

**Cost.** A disk that never has 32 MB free gets no reserve. One that others fill is full for the registers' logs 12 MB sooner. On a full disk a write takes up to three tries, and the mark may lack room for its copy of it, so that a damaged log is then refused and not mended. Another file can still take what is lent, during that one write.

**Found by.** A model that wrote none of the code.
