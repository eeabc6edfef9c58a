# A machine that is away for a while

## The questions, written before the runs

On eleven machines at 1.5 Mpps, 0.7.0's edits took up to 36 s while an eighth of `kestrel` rebooted, and flows returned 12 s after a cut had ended. Three cores cannot show that: the leader's work grows with 60 tenants and 1,680 nodes.

1. At full size, what does each slow edit wait for, and what does each late flow? One machine of 32 cores, divided into network namespaces, is the least that runs `kestrel`.
2. Once that is mended, do separate machines agree? They have their own kernels and timers, a real loss of power, and a leader that shares no core with a switch.
3. Does it hold for other cuts: one that ends before the rebuilds, one in a single direction, and one of two machines at once?

## The answers

**Neither target is met**: edits in 5 s, and flows back within 2 s of a cut's end. Both are nearer.

| on eleven machines, runs with no starved machine | before (r4, r6) | after (r3, r5, r7) | target |
|---|---|---|---|
| flows back after a cut of 20 s: median; last | 5.8 to 7.0 s; 7.2 to 8.4 s | **3.2 to 3.8 s; 4.2 to 5.3 s** | 2 s |
| the slowest edit around that cut | 7.2 to 11.6 s | **5.3 to 8.3 s** | 5 s |
| the slowest edit around a loss of power | 7.4 to 13.0 s | **5.6 to 9.5 s** | 5 s |

The gain for flows is clear. For edits the ranges overlap, and follow the time that was stolen from the leader's machine.
"Before" is b093a66b. "After" also has the changes that were merged beside [these](../decisions/a-machine-that-returns.md), to the leader's thread and to the packets' path, so not all of the gain is theirs.
b093a66b showed no edit of 36 s here: its slowest took 16 s.

## How it was run

Three machines of the control plane and eight with switches, of 8 cores each. `kestrel` at 1.5 Mpps, with an edit every 1.5 s. A machine of 260 nodes is cut off for 20 s, and later another loses power for 15 s.
A sender on each machine checks every packet that comes back, and records each pair of ports that stands still for a second. The runs used 73 core-hours.
`benchmarks.packets.absent_machine` does the same with network namespaces. Three cores were too few for it to show anything, even at 230 nodes.

Times are median / p90 / last, in seconds. Each row is one run. Seed 9613, in this order:

| run | stolen | edits, cut | flows back | edits, power | slowest acknowledgement: cut; power | copies back: cut; power | shed |
|---|---|---|---|---|---|---|---|
| r1 after | 31% of one machine with switches | 2.9 / 5.4 / 5.7 | 4.9 / 17.3 / 18.0 | 1.9 / 6.7 / 10.4 | 2.2; 2.2 | 20; 18 | 6.7 million |
| r2 before | 17% of the same | 3.2 / 8.8 / 12.1 | 6.4 / 8.0 / 9.3 | 2.1 / 4.5 / 6.5 | 2.1; 2.6 | 19; 15 | 2.1 million |
| r3 after | up to 7% | 2.3 / 4.2 / 5.3 | 3.4 / 4.2 / 5.3 | 1.5 / 3.9 / 5.6 | 2.3; 2.4 | 17; 14 | 3,157 |
| r4 before | up to 2% | 2.8 / 5.4 / 7.2 | 5.8 / 6.3 / 7.2 | 2.2 / 5.4 / 7.4 | 2.1; 2.7 | 18; 17 | 315 |
| r5 after | 12% of the leader's | 4.2 / 7.2 / 8.3 | 3.8 / 4.5 / 4.6 | 2.3 / 8.1 / 9.5 | 3.6; 4.4 | 20; 20 | 0 |
| r6 before | 6% of the leader's | 5.5 / 8.7 / 11.6 | 7.0 / 8.3 / 8.4 | 4.0 / 10.1 / 13.0 | 3.0; 4.2 | 22; 21 | 0 |
| r7 after | 4% of the leader's | 2.4 / 4.0 / 6.3 | 3.2 / 3.8 / 4.2 | 2.2 / 5.6 / 7.7 | 1.9; 3.0 | 14; 19 | 1,815 |

The starved machine was replaced after r2. In r1 shedding began before the fault, and the late flows are later stalls on that machine. r5 added keepalives, and r7 is the final code.

The changes in turn, on seed 9612. Each row is one run on other machines, so small differences mean nothing:

| code | edits, cut | flows back | edits, power |
|---|---|---|---|
| before | 3.2 / 8.2 / 16.1 | 9.6 / 11.2 / 20.6, the last with a later stall | 2.4 / 7.2 / 13.2 |
| one offer at a time, one routing at a return, edits before rebuilds | 2.5 / 5.1 / 5.9 | 2.9 / 3.5 / 3.6 | 2.9 / 6.1 / 8.3 |
| and narrow steps | 2.2 / 4.4 / 5.6 | not kept | 4.1 / 7.2 / 7.8 |
| the same again, with 29% of a control machine and 10% of the cut one stolen | 2.2 / 5.3 / 6.0 | 5.3 / 6.6 / 6.6 | 3.2 / 6.1 / 7.6 |
| before, on one machine of 32 cores, where 134 nodes were cut off | 2.2 / 5.0 / 7.2 | 2.2 / 7.7 / 7.7 | 2.3 / 6.0 / 8.4 |

### Other cuts

One run of the final code, with at most 4% stolen. The earlier code was not run on these.

| fault | edits | slowest acknowledgement | flows back | the longest stall of other flows |
|---|---|---|---|---|
| a cut of 6 s | 3.0 / 6.3 / 6.6 | 2.1 | 4.3 / 6.1 / 7.1 | 2.0 |
| a cut in one direction, of 12 s | 2.8 / 7.1 / 8.9 | 3.1 | 3.6 / 4.9 / 5.3 | 1.9 |
| two machines at once, for 25 s | **5.8 / 13.3 / 14.3** | 3.4 | medians of 5.4 and 6.4, and **the last at 12.0** | not separated |

A short cut costs more than a long one, since it ends while the leader is still busy with its start.

### What the checks saw

- No packet came back wrong, but for a fault of the harness. In the first run a sender that restarted did not know the edits' vectors and repeated sequence numbers, which gave 310,503 false alarms. Later runs leave out what reaches a restarted sender early: 118,000 to 358,000 packets, unchecked.
- That sender takes 17 s to start, so the return of flows after a *reboot* was not measured on separate machines. On 32 cores it was 4.8 s, before the changes.
- Each run of seed 9613 dropped 3.2 to 4.9 million packets as `no_path`, and 80,000 to 105,000 as `switch_failure`. The cut of two machines dropped 10.9 million as `no_path`, from 13 s on, as is expected once buffers are full.
- In the run of other cuts, the senders missed 18.1 million packets of 187.6 million, and the last status had counted 16.1 million drops. **The other 2.0 million were not traced.** That status was read some seconds before the end, and the senders' sockets may overflow when a backlog is released.

## Where the time goes

After a cut ends:

| step | before | after |
|---|---|---|
| the nodes reconnect, and the leader hears | 3.4 to 5.2 s, with the returning machine 94% busy | 0.7 to 1.9 s |
| routes are sought | three rounds, of which the early ones are useless | 0.5 to 0.9 s, once |
| they are installed and committed | | 0.6 s, and 1.2 s after the short cut |
| the racks release what they buffered, in order | | 1 to 1.7 s for 14 s of packets |

An edit that the fault catches, after the changes:

| step | time |
|---|---|
| the machine is found silent | 1.5 to 2.3 s |
| the tenant's routes are repaired, and the old ones closed | about 1.5 s |
| its switches are reprogrammed | 1 s |
| its routes are installed, and it flips | the rest |

The leader's thread is 85 to 95% busy while a machine is away, and 35% otherwise. Its profile is flat: steps 39%, the API 10%, reports 9%, the store's writer 6%, collecting garbage 4%, announcing 4%.
A step during the cut took 0.18 s (0.085 s of processor time) before, and takes 0.09 s (0.040 s).
