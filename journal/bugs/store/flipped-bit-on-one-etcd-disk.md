# One flipped bit on one of etcd's disks lost acknowledged versions, or stopped the cluster

**Seen.** A check of the operator's tools flipped one bit in one member's database. In the head, later versions were acknowledged that only
that member had, and they were gone once its disk was replaced. In a ledger record, no orchestrator could lead, and `store verify` advised a
restore.

**Cause.** etcd's database has no checksums, and each member decides a transaction on its own copy. We believed whichever member answered
first.

**Fix.** A read counts only if two members give it, and a swap is read back in that way unless it continues our own chain
(`store/backends/etcd.py`). Each supervisor holds its member's keys against both others' (`cluster/etcd/audit.py`). One that is outvoted is
killed, and starts afresh once the others are known to hold every write. etcd's own checks lost: they end whichever member starts last, or
stop all writes.

**Test.** `tests/cluster/test_store_members.py`: `test_a_flipped_bit_on_one_disk…` in the head, a record and a key, and
`test_a_member_with_a_flipped_bit…`.

**Cost.** Every read goes to two members, and again if a write comes between them. An orchestrator that reaches only one member cannot lead.
A paused member stalls one call of a client in two cases of three, not one. Each supervisor reads its member twice and another once, at 2
MB/s, with a minute between rounds. An etcd that is not ours is not audited, and one that is given by fewer than three addresses is believed
as before.
