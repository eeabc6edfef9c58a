# A new leader forgets a tenant's small blobs

**Seen.** On an etcd of 32 MiB, a tenant got 429 after 34 versions, and could add 34 more under each new leader.

**Cause.** A leader lists only the keys of earlier terms' blobs, and counts only their whole pieces of 128 KiB.

**Fix.** A new leader reads each blob's last piece in the background, sixteen at a time. To store sizes under keys of their own would have needed a migration.

**Cost.** Each term reads up to 128 KiB of every blob once. Until it has, the old count holds.

**Test.** `test_a_new_leader_knows_the_room_that_blobs_take` in `tests/store/test_term.py`.

**Found by.** A model that wrote none of the code.
