# A deletion filled SQLite's disk, and no leader lasted

**Seen.** `delete --purge` of versions that took half of the disk filled the rest, and a term ended every 16 s. A tenant's rows did the same at a checkpoint, at 36% of the disk.

**Cause.** Debian builds SQLite with `secure_delete`, so each freed page went through the log: deleting 25 MB wrote 25 MB. `incremental_vacuum` with no limit did so too. The limits on room counted neither, nor the log itself.

**Fix.** No transaction writes much more than a megabyte. `secure_delete` is `FAST`, and the vacuum moves 128 pages at a time. Each backend tells its own overhead in `Usage`, and `Usage.fillable_bytes` bounds the peak of versions, rows and cells.

Random operations on a small disk then found two more ways to fill it, in half of the runs. While a checkpoint was written, the records that it would replace were on no account, so writes were admitted into their room. Nor were writes counted that had been admitted and had not ended. `LeaderTerm.peak_bytes` now has both, for either backend.

**Test.** `tests/store/test_peak_room.py` runs `small_disk.py`: random additions and deletions up to every limit, on a real disk of 64 MB.

**Cost.** Deleted data is no longer overwritten. It stays in free pages for about a second, and then in the file system's free blocks.

**Found by.** A model that wrote none of the code.

## The same operations on etcd

On an etcd of 48 MB, for 25 s at full speed and three seeds, they raised the alarm 11 times, and the slowest operation took 5.9 s. What had been written and deleted since the last measurement was history that nobody counted.
With that in `peak_bytes` there were 3 alarms, and the slowest took 0.3 s. Holding checkpoints to the same figure gained nothing (4 alarms), and was dropped. The rest is probably gaps in etcd's file, since a defragmentation cleared each. No leader was lost.
