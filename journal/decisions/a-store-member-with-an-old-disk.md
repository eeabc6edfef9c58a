# A store member that returns with an old or an empty disk

**The problem.** A and B acknowledge a write that C misses. A goes down, B comes back with yesterday's disk, and B
and C elect a leader. The write is gone, and nothing reports it. On etcd 3.4.23 this takes a dozen lines:
`test_plain_etcd_loses_an_acknowledged_write_to_an_old_disk`.

The known cure is to remove the member, add it as a learner, and promote it. That is easy to trigger for an empty
disk. An old disk looks like any other, so the cure would have to run on every return.

| option | what happened |
|---|---|
| A counter on the disk that rises with each start, and that the others remember | Not built. A copy taken during the last run has the right counter. |
| Remove, add as a learner, promote | Built, and kept as the baseline in `benchmarks/control/store.py`. It needs a quorum, so it cannot restart three members after a power loss, which is when an old disk is most likely. |
| Hold the member back until what it may have forgotten no longer matters | Kept: `cluster/etcd/admission.py`. |

From starting a member until it votes and answers a linearizable read, with 30 MB in the ledger (median and worst
of 5, three members with TLS on one shared machine, `python -m benchmarks.control.store members`):

| the member returns | down for 2 s | down for 6 s |
|---|---|---|
| killed, with its disk seen untouched | 129, 160 ms | 156, 190 ms |
| wiped, and held back | 345, 352 ms | 320, 355 ms |
| wiped, as a learner | 3,182, 3,190 ms | 326, 377 ms |

My first run, the left column, made the learner look ten times slower. It is not: etcd refuses a new member until the
others have been connected for 5 s, and I had stopped one member right after the last had returned. Speed does not
decide this. The power loss does, and so does having no change of membership that a crash could cut in half.

**What we keep.** A member in doubt does not run until both others have answered a linearizable read, and so hold
every write. If there is no quorum to answer, the three supervisors compare the members' logs, and the two longest
start. Strictly, such a member may vote a moment *before* it has caught up. But by then every pair that it could be
part of holds every acknowledged write.

Three things made it work.

- etcd does not tell its last log index without a quorum, so `wal.py` reads it from the write-ahead log. It checks
  CRCs, since a torn last entry would make a log look longer than etcd will find it.
- A leader never resends what a follower once acknowledged, so it cannot bring a forgetful one up to date. The other
  two therefore swap the lead first, which resets what the leader believes.
- Doubting every return would make a killed member wait for *both* others. So a supervisor trusts a disk whose files
  it saw unchanged since the kill. That trust is in its memory only: on a disk it would be rolled back with the rest.

**The price.** With one machine down and a second rebooted, plain etcd would serve and ours waits. It cannot be
otherwise: that case is the lost write above. `--trust-disk` lets an operator decide.

## On real machines

Three virtual machines of 2 cores, with a member each, over TLS. `benchmarks/control/store_record.py` ran on a fourth. It
commits without pause and reads everything back every 3 s. Power loss here drops whatever was not synced. One run each.

| fault | longest wait for a commit |
|---|---|
| power loss on each member in turn, back after 3 s | under 0.5 s |
| power loss on all, back after 2 s | 3.7 s |
| one member cut off for 5 s, then power loss on all, and one of the two current disks erased; back after 4 s | 6.2 s |
| a machine destroyed, and replaced by an empty one | under 0.5 s |
| then power loss on another, so that the replacement is needed for the quorum | 0.9 s |
| all three disks full for 45 s (a second run) | 50.1 s |

33,662 and 7,026 commits were acknowledged, and none was lost or half applied. I did not record which member led, so
the waits under 0.5 s probably never hit etcd's leader: on one machine, killing it costs 0.9 s.

The same machines then ran a whole cluster of 240 switches from one cluster file, and were up in 10 s. After 12
deployments, a power loss on all three and one erased state folder, the API gave all 12 back within 4 s. No traffic
ran in that test.

## A damaged disk, in detail

**If one member's disk is damaged, so that it keeps crashing.** The other two go on without it. They also start without it, unless it may have a write that they lack. After three crashes, and once they hold every write, it starts afresh. Its old files are kept in `disks/NAME/damaged`.

**If a bit changes in one member's database.** No read or write depends on it, since two members must agree. Its supervisor compares its keys with the others' at each start, and then in rounds of 2 MB/s, a minute apart. It then starts afresh, and its old files are kept in `disks/NAME/damaged`. Each key has a checksum, so if etcd copies the damage to a member that lags, those two start afresh in turn, and never the sound one. Until then, or if another member is down, the API may answer 503.

## Details that store.md leaves out

These hold as of 0.7.0.

### A store member that waits

A member that keeps crashing may have a sound disk, and only lack its port or some room. So if its Raft log is the longest of the three,
the other two start without it only on two conditions: its files are seen to be damaged, and its Raft log shows no commit that
they lack. Otherwise read `logs/NAME.log`, and remove what makes it crash.
