# A restore filled etcd, and left the cluster stopped with no leader

**Seen.** A backup of 60 MB was restored into a store that had 60 MB of other versions and a quota of 100 MB. The dry run passed. The restore stopped all traffic, met etcd's alarm and exited. Nobody led again.

**Cause.** A restore puts its blobs beside the present ones, since it must leave the old content or the new, and nothing checked the room. Those blobs were live keys, which only a leader sweeps, and a bid is a write.

**Fix.** `store.require_room` adds up the blobs that the store lacks and the commit. The command asks it before it stops anything, also in a dry run, and `restore` asks again. A repair checks its room too.

**Not chosen.** Deleting the present blobs first would fit more, but a restore that is cut short would leave neither content.

**Test.** `tests/store/test_peak_room.py`.

**Cost.** Two more passes over the backup's blobs.

**Found by.** A model that wrote none of the code.
