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

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| Where does an edit go? | To the hosts that it leaves, unless they cannot begin an outage now. | Any scrap that fits. A scrap is the room that its switch's residents would grow into, and in a burst tenants took each other's. |
| What does it cost? | A changed segment has one copy for two outages. With `min_copies` above 1 the old prices stay. | |
| When are layouts stored? | In a commit of their own, just before the placement goes to the gate. | Inside the new release's commit. A candidate, its rehearsal and every outlook would then have to carry other tenants' releases. A stored layout is only the plan for the next load, so a commit that is not followed up costs nothing. |
| What must the new layouts hold? | The residents beside the newcomer, **and** beside the copy that it evicts. | Only the first. A pause, an undo or a refusal makes the evicted copy wanted again, and a restart would then load too much. `tests/simulator/full.py` checks every switch's next pipeline at every commit. |
| Which switches? | Those on which no deployment has two releases. | |
| How long are the waits? | `Policy.for_outage` adds three outages to each of the five waits for a rollout. | Scaling them all. A later edit would give way for a whole outage, and buffered packets would outstay their documented 20 s. |

## Outages of 25 s

| `full-packed`, edits of tables that took 1, 2, 3 and more outages | |
|---|---|
| one in about 50 s | 26, 1, 0, 0 |
| 45 edits at once, with the changes above | 17, 6, 3, 2 |
| and with those below | 26, 2, 0, 0 |

- The placer counts only those serving copies that are loaded. After an edit in place, it evicted the one real copy, and the rehearsal turned it back.
- A switch whose twin is about to get its late copy waits, and is not marked as blocked. The mark had the edit placed again each second.
- The two switches that are a third's only ways on are not chosen for one wave.
- An edit of entries does not give way to an edit that waits for room.
- Part of the gain is the model's. Its arbiters reported no standing, so a deployment with a holder out seemed to have no path, and all loads waited for rest. Real nodes were checked, and do report it.

## A 503 with nobody racing

An edit after a drain got 503 each time, since the search ran only some of the gate's checks, and a refusal by another was taken for a lost race. The drain was not the cause.
The test's edit gave an unchanged segment larger needs, which the compiler never does, and the copy that stayed no longer held them. Each proposal now passes the whole gate, and such a copy moves.
