# Drains and edits while leaders keep changing

## The problem

[The outside check with every kind of fault](../runs/full-fabrics.md#under-every-kind-of-fault-at-once) left drains undecided after a minute, and edits unanswered after 150 s.
A leader lasts 3 to 20 s there. To find the causes, the leader logged each second what every procedure was waiting for, and the outcome of each worker's job.

All runs below are single runs on five cores, at 300 packets a second. The same seed does not give the same history, so small differences are noise.

## Drains

| cause | change |
|---|---|
| A switch whose detour lacks room waits 10 s for rest. That wait was in the leader's memory, and began again with each leader. | The reason and its time are stored with the node. |
| A new leader first tried the switches that were already blocked, at 1 to 4 s each. | Switches with no stored reason go first, then those that await rest. |
| Beside repairs a drain got one step in 5 s, for its first 30 s. | It gets one each second once it is 5 s old. |
| The wait for the move of a last copy began again with each leader. | It counts from the request. With leave to drop packets the switch goes on waiting, and the status says for what. |
| A switch with leave to drop packets needs a moment with no reprogramming, and the next wave took that moment. | No wave begins while such a switch is due. |
| The reason `rollout` was shown 30 s after it was found, which could be 70 s after the request. | Once a request has had the time for its waits, each stored reason is shown. |

These were not measured apart. `tests/rollout/test_short_terms.py` covers all but the third and the fifth.
Before, 6 of 7 drains were undecided in two runs. With all the changes, 2 of 22 were in six runs, on the seeds that were used for tracing.

**Most of those drains end as `blocked`, after 40 s or more, and few as `ready`.** The operator now hears why a switch stays, and the switch does not leave any sooner.
Such a reason may pass, so a drain that is `blocked` can become `ready` later.

It would be easy to call every drain `blocked` after 50 s. That was rejected: it would pass the check, and say nothing true of a switch that no leader has tried.

## Edits

I guessed that the edits were slow because each leader begins them again. But the worst took 82 and 94 s within the last leader's term, mostly after the faults had ended.
A dozen searches ran side by side. On thin links most candidates fail their rehearsal, and meanwhile hold room that makes the other candidates fail.
A failure beside a rejected candidate is then rehearsed up to twice more.

`planted-wan`, seed 23:

| | failed rehearsals | workers' seconds in those | accepted | edits with no answer | longest wait in one term |
|---|---|---|---|---|---|
| with only the changes to drains | 218 | 162 | 50 | 7 | 82 s |
| searches share the switches that could not be drained | 270 | 195 | 58 | 8 | 124 s |
| **and two rejected searches go on at once** | 68 | 23 | 60 | 0 | 49 s |
| the same, in a second run | | | | 4 | 67 s |
| one at once | 109 | 63 | 59 | 4 | 76 s |

Sharing gains nothing by itself in this run. It stays, since quiet edits were seen to find the same five switches one after another, at 0.7 s each.
With one search at once, a single tenant could hold up all others. An edit's first try waits in no such line, so a roomy fabric is not affected.

## Not taken

On five cores, three placers and two routers run ahead of the nodes, and packets are seconds late. Two lines were tried together: `Workers.placers` less half the routers,
and no search for a better split while four edits are on their way.

| | WAN, 23 | Clos, 22 | WAN, 22 |
|---|---|---|---|
| faults: without, with | 8, 5 | 1, 2 | 0, 4 |
| longest wait in one term | 67, 66 s | 38, 22 s | 58, 33 s |
| latest packet with no failure | 3.6, 3.1 s | 2.8, 1.4 s | 5.2, 2.5 s |

That looks like a gain in time and none in faults. It also takes placers from machines of 8 to 16 cores, where its cost to ordinary edits was not measured.

Splits are still not kept for the next leader. After a blackout, the waiting edits' splits took each new leader 10 to 15 s on these cores.

## Terms that are shorter than one try

A drain's obstacle is the result of one search, which dies with its leader. If no term lasts that long, nobody ever knows it, and `overdue` is true.

Checked by a model that did not write it: **it is no proof.** It holds only while a search stores no progress, and ends with its leader.
