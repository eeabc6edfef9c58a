# Groups were charged nothing, and took gigabytes of a switch

**How it showed.** A deployment that was charged 0.5 MB took 1,495 MB on each of its switches.

**Cause.** Each member is padded to its table's widest action, and no limit counted that.

**Fix.** `entries/groups.py` works the room out. Files, writes and edits that keep entries are held to it before
anything is stored.

**Test.** `tests/writes/test_large_groups.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** One group may take 1 MiB, which is 4,096 members of up to 31 words. A deployment's may take 64 MiB. They are
still not part of `room_share`.

**Found by.** The independent review of security in 0.3.0.
