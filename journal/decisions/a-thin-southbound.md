# Send only what has changed, and only what is awaited

## The problem

A generation took about 100 writes, 170 reports and 0.5 s of processor time. We sampled the stacks of every process by processor time.

| process | where its time went |
|---|---|
| controller | 33% in the `Write` call, and 38% in parsing HTTP/2 frames. A call has headers, data and trailers, and `h2` is pure Python. |
| leader, with 120 tenants on 128 switches | 14% in taking in reports, each of which listed every generation on its node. 6% in configs, 5% in `Writer.follow`, 4% in `Damage`. |
| loader | 35% in making bytecode, two fifths of that only to lay out a bank of a segment that the switch already ran. 13% in importing LLVM. |

## The roofline

The leader must tell each of a generation's 40 nodes once, hear that each is ready, hear of the flip from about 8 racks, and hear that each has closed the old routes.
That is 40 writes and 88 reports, if removals ride on later writes. At an estimated 0.15 ms for each end of a message on a stream, it is 40 ms.
Neighbours add a `Bind`, a `Commit`, a `Close` and a `Confirm` on each link, and each of those wakes a cold Python process. **We are still far above that floor**: see the last section.

## What each change gains alone

| change | measured by | before | after |
|---|---|---|---|
| Reports are patches | one report of a node with 300 generations: size; the leader's time to decode and observe it | 36.6 KB; 3.1 ms | 154 B; 76 µs |
| | the same with 10 generations | 1.6 KB; 31 µs | 154 B; 31 µs |
| A switch that only forwards gets a commit and a removal in one write | writes for one edit of entries, in the simulator | 36 | 28 |
| A node keeps back what is not awaited (together with the row above) | reports for that edit | 64 | 44 |
| Writes go on the stream | share of a controller's samples in sending a write; the workloads differ | 33% | 8% |
| LLVM is imported before nodes are forked | processor time of the import, in each compiler | 29 ms | 0 |
| A switch compiles a segment once | not measured alone; 14% of the loaders' samples were in the repeat | | |
| Configs and `Damage` follow differences | `benchmarks.creep.scale --programs 300 --small`: leader's ms for an edit | 81 | 95: no gain shown. The untouched placers went from 44 to 67 in the same runs. |
| The writer, packet counts and kept blobs follow differences; a node's turn is cheaper | not measured alone | | |

All together, against cc20fcfd: `benchmarks.main_job` on 240 switches with 12 tenants, `--edits 12 --pps 50`. Two runs each, alternately, on four cores of a machine whose load was above 50.

| | before | after |
|---|---|---|
| first deployments, CPU s: controllers | 7.3, 6.8 | 3.6, 3.7 |
| nodes | 28.3, 25.5 | 19.0, 18.9 |
| loaders | 19.5, 21.2 | 15.8, 15.7 |
| orchestrators | 11.0, 10.2 | 7.3, 7.5 |
| workers, which did not change, and so show the noise | 24.6, 25.6 | 20.7, 22.0 |
| 12 edits: generations | 18, 13 | 21, 11 |
| CPU s: controllers | 3.4, 2.7 | 2.4, 1.6 |
| nodes | 13.6, 11.2 | 13.4, 9.1 |
| loaders | 4.0, 3.4 | 4.8, 2.4 |
| from commit to live, median ms | 84, 74 | 36, 37 |

An earlier pair, at a load near 180, showed little gain in controllers (3.9 to 3.3 s) and none in nodes (16.8 to 17.5 s). Only the controllers' gain and the flip's are clearly beyond the noise. Nothing here was measured on `kestrel`.

## Options not taken, and wrong guesses

- **One answer from each controller.** A controller would have to open reports and know what the planner waits for. The channel already joins all messages of one turn into one write, and the cost was on the other hop.
- **Counts summed by controllers.** Losses are read from each node's own balances, and a restart moves that node's counts to the totals. A sum would hide both.
- **Counts stored apart from the plan.** Not built. A generation's closing and the tallies that justify it must be stored together, and encoding all of a save was 2% of the leader's samples. Saves still carry tallies.
- **Keeping every report of a write back** made drops late, since only a node's revision shows that it has swept. A write now says whether it is urgent. All are, while a link is cut.
- The simulator's random worlds put routine messages off for as long as they may. Scenarios that are written by hand do not, since they count on their timing. With the delays, four of those failed.
  Two no longer had a packet on the link that they cut. One seems to have had late reports still on their way as it began. One lost a packet behind the gate of an owner whose standby and arbiter had both died.
  That loss happens without the delays too, in 1 of 14 shifts of the random numbers.

## What is left

A node's profile is flat: 34% is messages from neighbours, 15% reports, 12% looking for drops twice a second, 10% keepalives and 9% applying writes.
Fewer wake-ups would need the native thread to answer keepalives, to tell drops from other traffic, and to close entries that only forward.

120 tenants on 128 switches, with two edits a second on four starved cores, collapse with or without these changes. An edit there costs 22 generations, and about 500 packets were lost as `switch_failure` with no fault injected. [The cause](signs-that-a-neighbour-runs.md#an-ended-session-is-no-sign-of-a-fence) was found later.

## Details that southbound.md leaves out

These hold as of 0.7.0.

### From the leader to a node

Configs and reports travel as patches to the last one, so their size does not depend on how many deployments cross a node.
Whatever a rollout or a repair waits for is sent at once. Drops are reported within 0.5 s, and other counts within 2 s.

### P4Runtime

| call | use |
|---|---|
| `StreamChannel` | Arbitration, and then reports, probes and small writes. |
| `SetForwardingPipelineConfig` | Reprograms. The switch works out each segment's cost itself, and rejects what does not fit. It drops everything for `reprogram_ms`, whether or not it was drained. |
| `Write` | Routes, commits, and *banks*, which are a version's table entries for one segment. All or nothing. |
| `GetForwardingPipelineConfig` | A P4Info that the switch generates, with names like `SEGMENT/TABLE`. |
| `Read` | Each segment's newest bank, without [later writes](../../docs/reference/entries.md), counter arrays, and routes. |

### Who may change a node

A change takes effect only if all four hold at the moment it is applied.

| check | shuts out |
|---|---|
| The call bears a proof of the cluster's secret, made for this node. A stream must bring a new proof once a rotation has ended that secret. | strangers on the same machine |
| It comes on the connection of the primary, which has the highest election id since boot. An id is (the leader's epoch, assignment), and the assignment rises each time the node is handed to a controller. | deposed leaders and controllers, and late calls on an abandoned connection |
| It names the node's `boot`, drawn at random when the process starts. The leader stores a new boot before it configures it, and a deposed leader can store nothing. | the same, after a reboot has wiped the election id |
| Its revision is not below the last one applied. | stale configs |

Where the cluster has certificates, both hops also run over mutual TLS.
