# Election, fencing and timeouts from one key

**The problem.** The leader needs three things of the store: that a deposed leader can write nothing, that a commit of
any size is atomic, and that a timeout ends in a definite answer. etcd takes 128 operations and 1.5 MiB at a time, and
a write that timed out may still be applied at any later moment.

**Fencing.** The obvious design compares an epoch key in every transaction. It is not enough once writes are retried: a
delayed first attempt passes the same check as its retry, and can land on top of a later write of the *same* leader. So
every write swaps one key, the head, from the last write's value to a new one. A late duplicate then fails, and a retry
reads from the head whether it already succeeded. The heartbeat is an empty write, and an election is a swap of a head
that stood still. There are no leases and no watches, so SQLite needs nothing that etcd does not.

The cost is that a term's writes are serial. A large one is cut into requests of 512 kB, and small commits slip between
those of a blob or a checkpoint.

**Atomic commits.** One store key for each ledger key would need a second mechanism for commits past etcd's limits, and a
third for large values. I did not build it. Each commit is one compressed record, whose first piece is written last, and a
checkpoint replaces the log once the log outweighs it. The loss is that `etcdctl` shows nothing readable.

Median and worst, on a shared machine under a load of about 20 on 32 cores (`python -m benchmarks.control.store`). etcd is three
members with TLS. Values compress fourfold.

| | SQLite | etcd |
|---|---|---|
| commit of 1 kB | 0.8, 2.0 ms | 3.2, 18 ms |
| commit of 100 kB, 50 a second, into a ledger of 30 MB | 1.6, 209 ms | 4.6, 124 ms |
| commit of 3,000 keys and 30 MB | 189, 364 ms | 434, 688 ms |
| taking the lead and loading 30 MB (once) | 537 ms | 286 ms |
| `confirm` | 0.2, 1.2 ms | 2.2, 8.1 ms |
| 1,000 `confirm`s at once (once) | 7.8 ms | 12 ms |
| leader killed, until the next leads | 1.98, 2.08 s | 2.15, 2.22 s |
| leader paused | 2.00, 2.08 s | 2.13, 2.16 s |
| database every 750 of those 100 kB commits, MB | 16, 21, 31, 31, 21, 31 | 101, 139, 139, 139, 139, 139 |

**Deadlines.** A call that a member took just before etcd's leader failed does not fail: it hangs. A commit made right
after the fault took (median and worst of 5, the machine heavily loaded):

| deadline for each attempt | etcd's leader killed | paused |
|---|---|---|
| 5 s | 5.03, 5.04 s | 5.02, 10.02 s |
| 0.4 s | 0.63, 1.06 s | 0.82, 1.28 s |

We keep 0.4 s, which is safe only because every call can be repeated. It grows to 3 s while no member answers, so that a
slow disk gives slow commits rather than none. The worst that I saw in any run with it was 1.9 s.

A follower counts the leader's silence only while the store answers the follower. Otherwise every stall of the store would
also cost an election.
