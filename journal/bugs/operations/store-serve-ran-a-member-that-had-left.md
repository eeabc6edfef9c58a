# `store serve` started nothing after members had moved

**Seen.** It said that it had started, and `store backup` found no quorum.

**Cause.** It took the machine to be that of the first member with a folder in `disks/`.

**Fix.** The folder's certificate names the machine.

**Test.** `tests/cluster/test_backups.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
