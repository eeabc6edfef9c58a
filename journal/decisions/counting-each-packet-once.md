# Counting each packet once, beside silent machines and crashed racks

**The problem.** [A check of a cut-off machine](../runs/machines-given-up-and-lost.md) showed 1,592 packets as `switch_failure`, for a tenant that had sent 662.
Its record showed more than the verdict did: when the run ended, 1,547 of them were still counted, although every node had answered and none had crashed.
The same seed at 420b0626 showed 951 against 624, and a second tenant 23 above its bound.

**The invariant.** While nodes are silent, a packet in doubt is feared lost at most once. When they have answered, `switch_failure` is what went in and did not come out.

| cause | change | by itself, in the simulator |
|---|---|---|
| Each silent copier had a bound of its own, all that it had sent on, and the bounds were added to the racks'. A packet that only *crossed* a copier also counted as an exit there. | One bound for all failed sources: the exits since the earliest last report. A copier reports its true exits. | 575 were feared of 246 packets, and now at most 246. |
| Packets that waited for the silent machine left their generation for the next. So they counted as exits that might have begun on that machine, and later as `no_path` too. | The bound is at most what has ever come from the silent nodes. | 220 were counted for 150 lost, and now 150. |
| Settlement could only add. A fear was taken back only while its generation was stored, and a copier is told to drop its routes before it can close them. | Settlement also subtracts, unless a source has really crashed. It waits for no plain switch, and runs again when one answers. | 80 too many for good, and now none. |

The last run's guess had been the sum of two bounds. That is one of these three causes. The second and third figures come from taking that one change out, and the first from 420b0626.

The same real check, one run each on five shared cores:

| | 420b0626 | with the changes |
|---|---|---|
| `overestimates_have_a_cause` | broken for two tenants | held |
| `switch_failure` in the first cut: a tenant that makes copies; one that only sends to the silent machine | 951; 95 | 227; 13 |
| counted beyond the losses at the end, of all tenants | 954 | 0 |

**What subtracting endangers.** Any other surplus of drops would cancel real losses. Dropped trains are counted as `switch_failure` and never entered, so a rack now
counts them apart too. Counts from a restore or an earlier release may not add up, so the surplus is measured when the wait for a node begins.

**A regression.** With the tighter bound, fresh `--registers` seed 9100089 counted 47 of 49 losses. A rack had crashed while a copier was paused, and the rack's unreported packets
cancelled the lost copies that the copier reported later. The loose bound had hidden that. After a crash, settlement now adds what the late reports show, on top of all that was booked.

| option that lost | |
|---|---|
| Nodes report the balances of removed generations. | Not built. The leader would keep a record for each such generation until a machine returns, which may be never. |
| The one bound for a single copier too | Not built. Its neighbours' count is exact even if its last report was slow, and the dating of exits is not. |
| Each link's arrivals in every report, to date them | Not built. Every switch would report while packets merely pass. |

**What is left.** If traffic had also come *from* the silent machine, the packets that waited for it until the next routes are still feared lost, and counted as `no_path` too, until it answers.

**The judge.** The simulator now fails any run that ends with more drops than lost packets, unless one of that deployment's racks or copiers was killed.
Before the change `--silence` seeds 0, 1 and 3 failed so. The scenarios are in `tests/rollout/test_late_counts.py`.

## What a rack buffered with no leader

In [runs with blackouts](../runs/full-fabrics.md), up to 275 of a tenant's packets were in no count. The first guess was that a controller or a neighbour knew of them.
None does: a controller talks to its nodes only while it has a leader, and a buffered packet has crossed no link. Only the machine's supervisor outlives the rack.

| option | |
|---|---|
| Tell the neighbours. | Not built. A rack most often buffers because its switches are dead. |
| Leave a whole report with the supervisor, and take it in late. | Not built. The leader has by then bounded the rack's unreported packets and raised `entered`, and would count them again. |
| **Leave only the number of packets that never left the rack.** | Chosen. No other count has them, so they can be added at any time. The simulator counted 0 of 100, and now 100. So does a real cluster. |

It costs one local message every 0.5 s while that number changes, which never waits for the supervisor. Nobody can count the packets of a rack that dies with its machine.
The outside check's WAN seed 22, which had ended with packets in no count, had no fault in one run at 4e2bbed0, with 7 killed racks and 4 blackouts. Its faults do not repeat exactly.

## Counts that are late in a cut

`counts_keep_up` dates a drop from when its packet was sent. Four records showed three causes, and `counts_age_s` told of the delay each time. **None was mended.**

| cause | seen | |
|---|---|---|
| No controller hears the rack that delivers. | 5.9 to 19.9 s | Nobody else has that count. |
| The repair is slow, and only its routes show that a packet has no path. | 6.5 to 8.6 s, on three full cores | To drop sooner would lose packets that the repair delivers. |
| Only a step of the planner orders sweeps, and a step that claims switches took 4.4 s. New routes also restart the sweeps. | 5.1 and 5.7 s | An `xfail` test holds a step back. With instant steps, edits every 0.4 to 3 s left drops 2.0 to 3.9 s behind. |

Halving the wait after a move changed those figures by -0.6 to +0.3 s, and was not kept. Sweeps during a step were not built. They need a config's revision, and the step is
giving out the same serials to generations. A block of serials would have to be set aside, and the step's own sweep moved to its end.
