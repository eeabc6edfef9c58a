# A stopped etcd folder from before TLS could not be backed up

**Seen.** `tasuki store backup` found no quorum after 120 s.

**Cause.** Only `tasuki up` gave such members a certificate and kept their plain addresses.

**Fix.** The store's commands do the same, and leave the folder's blueprint as it is.

**Test.** `tests/cluster/test_other_users.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
