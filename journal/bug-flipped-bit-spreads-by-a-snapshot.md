# Open: a flipped bit can spread to an etcd member that was long away

**Seen.** The author of [the fix for a flipped bit](bug-flipped-bit-on-one-etcd-disk.md) foresaw it, and built the case. With C away, A's
database is damaged and A leads. C returns after more than 5,000 entries, and holds A's damage.

A tester of the store's fixes found it too, on a running cluster, in two runs of two. One member was stopped for 7,300 entries, and one bit of a
blob flipped on the leader. Within about a minute of its return, **the sound member was the one that started afresh**, and the log blamed its
disk. All three held the damage, `store verify` said so, and `GET /versions/1` was 404. The only good copy was in `disks/NAME/damaged`. After
a short absence, with no snapshot, the damaged member rightly started afresh.

**Cause.** etcd sends such a member its leader's whole database. While C is away, A and B only differ, and nothing says which is right.
Afterwards A and C outvote B, which starts afresh and keeps its files in `disks/NAME/damaged`.

**Fix.** None yet. Holding C back while the others differ would keep the store down for good. Each value needs a checksum over its key too,
which changes the stored format, and a key that is gone would still need more.

**Test.** `test_a_flipped_bit_does_not_spread…` in `tests/cluster/test_store_members.py`, which is expected to fail.

**Cost.** None.
