# Open: a flipped bit can spread to an etcd member that was long away

**Seen.** The author of [the fix for a flipped bit](bug-flipped-bit-on-one-etcd-disk.md) foresaw it, and built the case. With C away, A's
database is damaged and A leads. C returns after more than 5,000 entries, and holds A's damage.

**Cause.** etcd sends such a member its leader's whole database. While C is away, A and B only differ, and nothing says which is right.
Afterwards A and C outvote B, which starts afresh and keeps its files in `disks/NAME/damaged`.

**Fix.** None yet. Holding C back while the others differ would keep the store down for good. Each value needs a checksum over its key too,
which changes the stored format, and a key that is gone would still need more.

**Test.** `test_a_flipped_bit_does_not_spread…` in `tests/cluster/test_store_members.py`, which is expected to fail.

**Cost.** None.
