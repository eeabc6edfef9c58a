# A flipped bit spread to an etcd member that was long away, and the sound one was wiped

**Seen.** Work on [the fix for a flipped bit](flipped-bit-on-one-etcd-disk.md) foresaw it, and a check of the store's fixes found
it on a running cluster. One member was stopped for 7,300 entries, and one bit of a blob flipped on the leader. Within a minute of its
return the sound member was the one that started afresh. All three held the damage, and `GET /versions/1` was 404.

**Cause.** etcd sends a member that lags far its leader's whole database. So two members that agree are not two witnesses, as reads and the
audit assumed.

**Fix.** Each key has a checksum beside it, over the key and its value (`store/backends/etcd_sums.py`). A returning member first has a
leader that fails its sums hand over. A member that is only cut off or paused can still be sent the damage. So an answer that fails its sums
counts only if all members give it, and the audit judges by sums before numbers: the damaged two start afresh in turn. To judge by the
records' own digests lost: they cover neither the head nor a ledger record's name, and a last commit that is gone leaves a ledger that
verifies.

**Test.** `tests/cluster/test_store_members.py`: `test_a_flipped_bit_does_not_spread…` and `test_damage_that_has_spread_to_two_members…`.

**Cost.** etcd holds twice the keys, and a transaction takes 60 of ours, not 100. A member that lags by 1,000 entries reads its leader's
keys before it starts, and one that is restarted waits up to half a second for a silent peer. While two members have the same damage and the
third differs or is down, reads of that key get 503. Keys of 0.3.0 get their sums in the audit's first round, and are judged by numbers
until then.
