# Leases, windows and full fabrics, checked from outside

A model that wrote none of the system held real clusters against the promises, after the lease, the windows and the edits in place had landed.
It had five cores of a shared machine, at a load of 15 to 136. Those cores were seldom idle, so **no time here is a benchmark**.

**It found three bugs that broke a guarantee, and all are mended. No run of the promise check passed whole.** None lost an acknowledgement or a write, mixed or duplicated a packet, passed a limit, or set a register back.

## What was found

| bug | how it showed | after the mend |
|---|---|---|
| One stall left a long lease (G5). Probes do not await each other, so a stall brings many late answers, and quick ones never shortened the lease. | By reading. In the simulator, packets were lost that were sent 2.0 s after a cut. | The case is a test. |
| A paused first hop left packets behind, and none counted as `late` (G14). | All three `leaderless` faults of the first run. By hand, 250 to 320 packets of 500 a second came only when the leaf woke, even 6 s later. At b46f004e none was passed. | None passed, also at a million packets a second. |
| An undo of `store restore --only` lost a write (G8). The backup's rows counted as later writes. | A row that was changed after the backup kept the backup's value. | Holds with file rows, later writes, two restores, and two versions back. |

Two small ones are mended too: `restore --only` lifted a pause, and a repeated undelete answered with other figures. An undo of the undo of a restore still gives a mix of both tables, and loses no write.

The second bug was in the real nodes only. The simulator had passed it.

## The promise check

| commit, seed | phases | packets | held | broken | cause |
|---|---|---|---|---|---|
| d0ed8cf1, 231435 | `control`, `switches`, `together`, `leaderless`, `returning`, `rides`, `members`; 7 minutes | 980,701 | 62 | `flips_keep_order` | The second bug. Two more packets, beside a rack's pause, are not traced. |
| | | | | `woken_nodes_carry`, by 15 s | Known: a rack's switches wake with no leader. |
| | | | | `one_failure_costs_a_second`: 2 packets, sent 1.25 s before a kill | Their flows ran 1 to 4 s late. That fits the known issue of short cores, and is not traced. |
| | | | | `successors_lead_in_time`: 1.37 s | Probably the load, which was 96 |
| a41880ad, 181951 | `leaderless`, `switches`, `together`, `rides`; 4 minutes | 603,214 | 64 | `successors_lead_in_time`: 0.46 s, where 0.3 s is promised | Probably the load, which was 50 |
| a41880ad, 177937, `--machines` | `cuts`, `control-cuts`; 3 minutes | 517,976 | 60 | `woken_nodes_carry`, by 3.0 s | Known: a cut has healed, and the leader has not heard. |
| | | | | `counts_keep_up`, by 19 s; `writes_end`, by 13 s | Known: the control plane loses a machine. The status said so. |

In the last two runs, no packet with a path was lost over 1 s from a failure. In the five cuts of machines, the last lost packet that had a path was sent 0.22 s after its cut.

Two more runs prove little, through their setting:

- **aa226bf2, seed 170434, `--machines`.** The check's own receiver dropped 6,588 packets, and it said `UNSOUND`. Under `unshare -rn` it cannot enlarge its socket's buffer. As root, `unshare -n` can.
  Its `writes_last` broke on a revision that an edit had taken, with every row right. The check's rule has since been mended for that.
- **6e7466a9, seed 518802, eight `full-shared` tenants on 22 switches.** The workload declared a tenth or less of what was sent, so `over_demand` was true where the check forbids it. And 22 switches are never *crowded*.
  45 checks held, and 21 broke. Rollouts took up to 180 s, packets up to 72 s, and counts lagged by up to 40 s, at times without saying so. Nine packets were passed and not counted as `late`, and five with none of their nodes failed.
  The cores were full throughout, but **none of that is traced**. It should be run again with a true demand, on free cores.

With all ten tenants, that fabric had no room for the check's own deployments.

## Other runs

The scenarios' programs count each flow in a register, and write their version at both ends. Every packet was recorded.

| scenario | result |
|---|---|
| An idle lane's first packet, eight times | 1 to 18 ms. Of 34 rare packets among the next row's faults, none was lost. |
| Every copy of a segment paused for 12 s with no leader; a rack's leaves for 10 s; hosts for 0.6 to 1.4 s | 1.6 million packets. Each loss was within 1 s of a fault, and counted exactly. None was passed, and no count slipped. |
| Two tenants at 500,000 a second each, with all switches on one core, and three edits | Delays reached 3.5 s. Nothing was lost or passed. A light tenant on the same racks waited 0.8 s at most. |
| The same, with a kill and a pause | No packet was passed, and no count slipped. 139,472 were shed as `fabric_overload`, from a lane that was 5 s behind. All drops were counted exactly, and the light tenant lost only 22, beside a fault. |
| Five deletions that race writes, and their undeletes, with four kills of the leader | Every answered row came back, and no packet met the deployment without its rows. |
| A version takes over `owned_tables` while writes race it, with two kills of the leader | Each later write got 409, and packets met only the file's rows. |
| A guard over a good and a bad edit, beside a killed leader and a paused switch | All four verdicts were right. |
| Named tokens, across changes of leader and a whole restore | Roles held, and ended tokens stayed ended. |
| A capture across an edit | 3,782 outputs matched what arrived. 49 delivered packets were shown with no outcome, as the API allows. |
| An outside check on 14 `full-shared` tenants and 32 switches: 15 edits, a drain, two crashes and two pauses | No fault. 58 of 128,154 packets were lost, beside a crash. It does not show which edits were in place. |
| Another on that workload, seed 660417: 66 versions that race, 3 drains, and 12 faults of switches and control | No fault. All 531 lost packets of 214,774 were counted, and had no path or were within 1 s of a failure. The longest rollout took 16 s. |
| Eleven checks of hostile tenants and strangers | All held. |

Not run: the phases `refits`, `operations`, `stops`, `power`, `lasting`, `overload`, `given-up` and `lost`, stock switches, and `full-packed`.

## The limits

| row | verdict |
|---|---|
| A machine is cut off, and its register's standby is another machine's rack. | Sound. To go on would let the loss of one machine undo shown writes. |
| A path and its backups fail with no leader, and the node that buffers is killed. | **Not impossible**, so it is a known issue again. Its test kills only a process, which a buffer could outlive as counts do. That rack also has a live neighbour. |

## The changed tests

The old forms of the rollout tests that the lease changed were run on the new code, but for three that are expected to fail, which were read. Each failure was a precondition, such as that some packet is lost, or a random draw.

| change | verdict |
|---|---|
| Tests that take a lease first; `test_healing.py`, `test_shown_counts.py`, `test_stops.py`, `test_stored_stops.py`, `test_restore_sources.py`, `test_fabric_changes.py`; expected failures that now pass | As strict |
| `test_crowding.py` allowed 40 s and not 10 s for a lacking spare to be shown. | Looser, and since put back |
| `test_silent_machines.py` let any number of packets be hidden for a tick. | Looser. It is now bounded by the packets on links: 5 were hidden, with 16 there. |
| `RegisterWorld` let any link's queue excuse any late packet. | Looser. Now only a queue that holds the deployment's own packets does. |
| The check's rule for revisions that edits take | Right. It matches the case that the run above met independently, and still refuses one more. |
| Two mutants need a written scenario, or other seeds. | As strict for those mutants. |

That last row is a warning. **The lease keeps packets out of failures, so the random worlds test less of what lies behind it.** A world with no leases would restore that.
