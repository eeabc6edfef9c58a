# Counts outlive their process

**The problem.** A node counted in private memory. After a crash the leader bounded what was missing from other nodes' reports, so `switch_failure` was too high by seconds of traffic,
and a switch's unread counters were gone. Two tests were expected to fail for it. The simulator's checker excused any crash of a rack or a copier from exactness.

Only the chosen options were built. The others were judged by reading the code.

| question | chosen | rejected |
|---|---|---|
| Where do counts live? | In a sparse file in memory, which the supervisor holds too. A terminated process also writes them to its disk. | A mapped file on the disk. It would outlive the supervisor too, but each write-back makes the next packet fault, and wait for the file system. |
| When are they written? | By the packet loop, as it counts: one more increment for a packet that enters or is dropped. | A log that Python appends to. It would lack what the loop had counted since Python's last turn. |
| When is a packet delivered? | After its send. A second word is raised before the send, and the difference is of unknown fate. | When it reaches its outlet, as reports have it. A crash would then leave `delivered` too high. |
| Are balances kept? | No. The last counts are a late report, and the settlement of late reports needs only totals. | A balance for each generation, from the same instant. An earlier entry took that to be necessary, which was wrong. |
| How are regions found? | Each has its own header, and no address is used twice. | A directory, which a crash could leave half written. |
| How long is a dead source awaited? | For good, like one that is given up. `count_gaps` rises after 4 s. | To settle after 4 s with an inferred `entered`. Late counts would have to pay that guess back, by kind. |
| What if a counter is set while its switch is down? | The switch's last counts of that deployment are written off first. | To wait for the switch, although a dead node is to hold nothing back. Or to add them later, which would undo a reset. |
| Was a rack's earlier process ever in a generation? | Its uptime is compared with the serials that this leader has seen, on one clock. | Its boot time against the generation's date, which another leader's clock may have set. |

A direct counter's slots move as rows come and go. Each move raises a flag, and after a crash with the flag up the counters count as lost. The window is microseconds.

Reading a hole of a shared file allocates it, unlike private memory. So a reading skips holes with `SEEK_DATA`.

## When the supervisor dies too

Killing every process of a machine took the counts with it, since only the supervisor held their file.

| option | outcome |
|---|---|
| A mapped file on the node's disk | Not built, for the reason above. It is also sparse, so a full disk would kill the switch. |
| A second process that holds the files | Not built. It dies when every process is killed. |
| System V's shared memory | Not built. It has 4,096 segments by default, and no way to skip holes. |
| **The same file, with a name in `/dev/shm`** | Chosen (`shared_files.py`). It is the same kind of memory, so the packets' path is unchanged. |

A sparse file in a full `/dev/shm` kills its writer, and a container has 64 MiB there. So the file gets a name only if a quarter of the machine's memory is free there, and the supervisor still holds it.
A terminated node removes its file. A killed cluster's files are removed by the next start on that machine, once its state folder is gone. `tests/cluster/test_counts_of_a_kill.py` has the case.

## What it costs

A packet of 256 bytes enters the loop in 35.3 ns without kept counts, and 34.7 ns with them: the best of 60 alternating rounds, on one core of a busy machine. So the difference is below the noise.
A counter's cell is raised by the same code as before. A direct counter takes 8 more bytes for each row. No whole cluster was timed.

## What is left

- **A crash of a rack still raises `count_gaps`.** Nobody counts what its hosts send until it is back.
- **The bounds in `losses.py` stay.** They are still what is shown until the node is back, and for good if its machine is lost. One coarse bound in their place was not tried. Only the racks' notes of their buffers could be deleted.

## Found on the way

| seen | cause | fix |
|---|---|---|
| A pause of a register's owner lost the digests of delivered packets. | The datapath let packets out on receipts, and did not know of digests. Python then withheld all new digests behind its next export. | Each of the datapath's lots notes how many digests had been made. |
| Seed 42004429 of `--registers` called a guess known. | A rack that had given its final counts, and then restarted, still got the bound for unreported packets. | It gets none. |
| Seed 41000034 of `--stops` counted a delivered packet as lost. | A restore booked its losses while a rack was silent, and nothing took them back. | They are settled like any others. |
| A crashed folder of 0.3.0 showed `switch_failure`. | Its idle racks did not report again, so a rack's last report seemed older than the deliveries of its last packets. | The migration dates all last reports alike. |
| An upgrade lost three packet-outs. | A rack's record of the packet-outs that had entered did not go to its next process, so an offer under way was given up. | The record goes with the queues, and holds for the same version. |
| `counts_age_s` was 0.1 s too low, twice in 11,140 readings. | It left out the 0.5 s for which a node keeps a drop. This was read from the record and the code. | It includes that time. |

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Counting losses

- While a node's counts are missing, `switch_failure` is an upper bound, and it falls when they come (`rollout/counts/losses.py`, `settlement.py`).
