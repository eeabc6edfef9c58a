# Edits in place, and residents laid out again

## The problem

On an independent workload at 80% of SRAM, with every switch in use, edits took a median of 4 to 6 s and up to 27 s. `full-clos` did not show that: its segments nearly fill a switch,
so few share one. `full-shared` (85% with repeated tables) and `full-packed` (92%, no idle switch) do. `benchmarks.control.fullness` now adds up each edit's wait by cause, and showed three.

1. The placer tried every scrap before the edit's own hosts, and preferred a second outage to an eviction.
2. An edit that would have fitted a switch by its totals did not fit its free stages. It was carved, which takes up to 0.8 s a try, adds hops, and loads more switches.
3. Waits were in seconds. With outages of 25 s, an edit stopped waiting for its room after 10 s, and got 503.

**The figures are simulated** unless it says otherwise: the real leader and compiler, on nodes that take 0.1 s over each config. They are single runs at seed 31 on a shared machine,
of 80 edits on `full-shared`, 60 on `full-packed` and 50 on `full-small`, about half of them of tables. So a worst is no p99, and it differs by up to 0.5 s between runs.

## What each change gains

Each row adds to the one above. The times are for edits of tables: median, p90 and worst, in seconds.

| | `full-shared` | carvings | `full-packed` | carvings | switches loaded | `full-small` | worst bytes; hops |
|---|---|---|---|---|---|---|---|
| before | 1.92, 2.5, 2.6 | 6 | 1.91, 4.4, 5.1 | 11 | 5.3 | 2.57, 7.2, 13.0 | 8; 10.3 |
| in place, and carving only after that has failed | 1.99, 2.3, 2.5 | 13 | 2.07, 3.8, 4.6 | 10 | 4.3 | 2.78, 5.0, 5.0 | **10; 16.0** |
| residents are laid out again, and a search that lacks room ends sooner | 1.92, 2.4, 3.0 | 0 | 1.88, 2.4, 4.6 | 7 | 3.7 | 2.33, 4.5, 6.1 | 4; 9.9 |

**In place is harmful by itself.** On 40 switches it used up the idle ones, and each segment that then grew was cut into seven or more pieces. The two changes belong together.
[An earlier entry](carving-to-the-scraps.md) had rejected new layouts, since they gain only one to four points of SRAM when a fabric is filled. That was the wrong measure: what matters is whether *this* switch takes *this* edit.

Three later changes, each against the state before it:

| change | gain |
|---|---|
| Background compaction carves nothing, and waits for a lull. | On `full-small`, 5 carvings for 33, and 10.9 hops for 11.7. Its pieces had taken the room that edits grow into. |
| An idle switch beyond the 8% that are kept goes before the edit's own hosts. | At 50% and 65%, a median of 1.55 and 1.63 s for 1.75 and 1.83 s, and 65 and 88 generations for 112 and 154. At 80% nothing. |
| If hosts chosen along the route leave a segment no room, all are packed largest first. | On `full-small`, worst bytes 5 for 9, and 8.0 hops for 13.6. Two edits that fitted their own hosts had been split again into about 30 pieces. |

Runs on `full-small` differ much: one early choice decides whether a switch stays idle.

## Against fullness

`full-shared --sram-percent P --seed 31`, 60 edits 2 s apart on average, with all the changes. About 30 are of tables, so the worst stands in for the p99.

| P; with repeated tables | first versions | edits of tables: median, p90, worst | generations an edit | worst bytes | hops | a drain of 20 |
|---|---|---|---|---|---|---|
| 50; 54% | 5.4 s | 1.59, 1.8, 1.9 s | 1.1 | 7 | 9.7 | 3.5 s |
| 65; 70% | 7.4 s | 1.62, 2.0, 2.4 s | 1.4 | 7 | 10.4 | 1.9 s |
| 80; 86% | 9.1 s | 1.86, 2.3, 2.4 s | 2.3 | 9 | 10.9 | 2.2 s |
| 86; 93% | 10.5 s | 1.92, 2.6, 3.3 s | 3.0 | 8 | 11.2 | 1.3 s |

No version carried more than its witness. Before, the first versions at 86% took 24.5 s, and the worst carried 20 bytes. At 80% the worst carried 8.

## On a real cluster

`full-shared --seed 47`, `benchmarks.main_job --edits 28 --gap 2 --drain random`, on 32 quiet cores with etcd. The two commits ran in turn, three times each. Of the three later changes, only the first was in.
No packet was lost in the five runs that gave an account. The planned stop after the blocked drain was cut short.

| | before | after |
|---|---|---|
| 131 first versions | 19.9, 17.2, 15.7 s | 16.8, 16.5, 17.5 s |
| 15 edits of tables: median | 1.76, 1.94, 1.73 s | 1.79, 1.83, 2.01 s |
| the slowest | 2.85, 4.52, 4.20 s | 2.75, 2.45, 2.83 s |
| generations for each edit | 2.4, 2.9, 2.3 | 4.4, 3.5, 4.1 |
| worst bytes: at first; at the end | 7, 7, 7; 7, 7, 7 | 7, 7, 9; 7, 7, 7 |
| a drain of 20 | 19.4 s, 11.9 s, `blocked` after 40 s | 4.2, 2.1, 2.4 s |

**The median did not gain, and misses its target of 1.6 s.** An edit in place costs its own deployment a detour before the outage, of about 0.15 s, and a generation for its late copy.

## An empty fabric

`benchmarks.creep.scale --edits 30 --burst 0 --seed 5`, 1,200 switches, twice each in turn on a busy machine. Edits took a median of 1.09 s before and after. A drain of 80 took 2.5 and 2.3 s before, and 2.7 and 2.6 s after.
The leader and the placers spent 4 to 15% more, but so did the routers in most rows, whose code is the same. So a small cost, such as the whole gate in each proposal, is neither shown nor ruled out.

## Not built

- **Riding out the outage of an evicted host.** It would save that detour. But a rider's switch must come back with its segment, and nodes know no other case.
- **Fewer generations on 40 switches.** `full-small` takes about 7 an edit in simulation, as before. Six in ten are bystanders' detours and returns, mostly for a wave that takes two of a flow's ways.
- **A table that shrinks with no reprogramming.** A segment's id is the digest of its program, and a switch counts as loaded by id. If the smaller program kept the id, an undo could meet a switch that has
  loaded it since. If it kept the larger program, the room would not come back. It needs ids that say which programs stand in for which, in the compiler and in the nodes' configs.

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| Where does an edit go? | To a spare idle switch, or else to the hosts that it leaves, unless they cannot begin an outage now. | Any scrap that fits. A scrap is the room that its switch's residents would grow into, and in a burst tenants took each other's. |
| What does it cost? | A changed segment has one copy for two outages. With `min_copies` above 1 the old prices stay. | |
| When are layouts stored? | In a commit of their own, just before the placement goes to the gate. | Inside the new release's commit. A candidate, its rehearsal and every outlook would then have to carry other tenants' releases. A stored layout is only the plan for the next load, so a commit that is not followed up costs nothing. |
| What must the new layouts hold? | The residents beside the newcomer, **and** beside the copy that it evicts. | Only the first. A pause, an undo or a refusal makes the evicted copy wanted again, and a restart would then load too much. `tests/simulator/full.py` checks every switch's next pipeline at every commit. |
| Which switches? | Those on which no deployment has two releases. | |
| How long are the waits? | `Policy.for_outage` adds three outages to each of the five waits for a rollout. | Scaling them all. A later edit would give way for a whole outage, and buffered packets would outstay their documented 20 s. |

## Outages of 25 s

| `full-packed`, edits of tables that took 1, 2, 3 and more outages | |
|---|---|
| one in about 50 s | 26, 1, 0, 0 |
| 45 edits at once, before | 9, 11, 0, 1, and seven got 503 |
| with the first two changes above | 17, 6, 3, 2 |
| and with those below | 26, 2, 0, 0 |

- The placer counts only those serving copies that are loaded. After an edit in place, it evicted the one real copy, and the rehearsal turned it back.
- A switch whose twin is about to get its late copy waits, and is not marked as blocked. The mark had the edit placed again each second.
- The two switches that are a third's only ways on are not chosen for one wave.
- An edit of entries does not give way to an edit that waits for room.
- Part of the gain is the model's. Its arbiters reported no standing, so a deployment with a holder out seemed to have no path, and all loads waited for rest. Real nodes were checked, and do report it.

## A 503 with nobody racing

An edit after a drain got 503 each time, since the search ran only some of the gate's checks, and a refusal by another was taken for a lost race. The drain was not the cause.
The test's edit gave an unchanged segment larger needs, which the compiler never does, and the copy that stayed no longer held them. Each proposal now passes the whole gate, and such a copy moves.
