# A new leader forgets a tenant's small blobs

> **Open.**

**Seen.** On an etcd of 32 MiB, a tenant got 429 after 34 versions, and could add 34 more under each new leader.

**Cause.** A leader lists only the keys of earlier terms' blobs, and counts only their whole pieces of 128 KiB.

**Options, none of them built.** Store each blob's size under a key of its own, or read a tenant's last pieces at its first edit of a term.

**Test.** `tests/cluster/test_open_store_faults.py`, expected to fail.

**Found by.** A model that wrote none of the code.
