# An edit in two seconds

Reprogramming takes one second, so everything else has the other. An edit of tables took 2.1 s at the median and up to 5.6 s.
[The last look](../runs/where-an-edits-time-goes.md) had ended with "no single cause", and had no instrument but the log.

## Two instruments

Each version now keeps when its seven phases ended, from the arrival of its request. That showed which edits were slow, and in what.

Wall times on a shared machine vary by more than any one gain. So designs were compared in a **model**: the real reconciler, placer and
router on `kestrel`'s real splits, with nodes that answer at once, and a clock that advances by the leader's processor time. It
counts steps, routings and detours exactly. It is very optimistic about time, since it has no HTTP, no store and no
reports to decode. Figures below say which they are.

## A pool, without draining one

The obvious design keeps some switches drained and empty, and refills them in the background. But a switch that no route crosses
is already claimed, proved empty and ordered to load in one step. `kestrel` has about 260 such switches, and each edit gives back the
hosts that it replaces. So the pool exists, and needs no admin state: the placer only had to prefer it.

| 290 edits, 2 s apart, in the model | edits that detour another tenant | p99 | worst | hops at the end |
|---|---|---|---|---|
| before | 44 | 2.05 s | 2.88 s | 11.15 |
| three hops for a switch that carries others, 0.6 for one on a bypass, eight for one that must wait | 0 | 1.94 s | 2.01 s | 11.72 |

Over 150 edits, a price for bypasses of 0.3, 0.5 or 1 gave the same hops to within 1%. The slow edits had been those that needed two
waves: a copy on a switch that was just being emptied, or on both switches of one rack.

At first these prices applied everywhere ("place: an edit's new copies go where no other tenant's traffic has to leave"). On the
simulator's fabrics of a dozen switches there is nothing to choose from, and they only bought longer routes on tight links. They now
need 48 unused switches. That first form sent the simulator down other paths, and three of its seeds failed. One was a real fault, and is mended: while
packets were buffered for one switch, a second that they needed could be claimed, since their deployment had no routes to lose. The
other two were on code that has changed since, and passed on the next run of that form. They were not traced.

## The leader's own time

An edit waits for about ten steps of the planner, its own or the one under way. A step took 18 ms in the model and did almost
nothing: it walked every node of every generation three times, and searched all generations once for each deployment. On a fabric
four times the size the last part takes sixteen times as long.

I considered skipping deployments that are at rest. But "at rest" would be a second statement of every reason to act, and the next
reason that somebody adds would be skipped in silence. So the questions are the same, and their answers are kept instead: the observer indexes
reports by generation as they come, and the state's tables keep what was derived from them until they change.

Other steps that went:

- An edit's blobs are saved while it is placed. Only its commit waits for them.
- The gate is given the room on the placement's own switches, not on all.
- Workers collect garbage after a job. In one, that took up to 0.25 s of a 0.8 s split.
- A crowd of first versions gets its routes once. Before, each later one drained the routes of the earlier: 211 routings for 60
  deployments, and now 60. In a model slowed to match a real run, the last was live after 8.0 s instead of 11.0.
- In a large drain, switches that routes cross are claimed together, once nearly all copies have moved. Draining 80 spines took
  215 to 229 routings and 9 to 10 s in the slowed model, and now 94 to 156 and 7 to 7.5 s. Other drains gain little.

## Half a second of search

| 20 tangled programs, five edits each | bytes, summed | worst | slowest compile |
|---|---|---|---|
| first versions | 160 | | |
| edits with 1 s | 165 | 17 | 1.43 s |
| edits with 0.5 s | 169 | 21 | 0.90 s |

Half a second was kept. What it loses is on the largest programs, and those are the first that the background search takes.

## A dead leader

The others waited for 3.5 s of silence, which a leader on a busy store needs. But a killed process is not merely silent: its port
refuses connections. With that word from its machine, 0.3 s of silence is enough. A wrong guess costs an election and no safety,
since a bid swaps the head that stood still.

## Tried, or weighed, and not kept

- *Twelve placements side by side instead of four.* A burst took 8.6 s against 7.5 in the slowed model: the leader is the limit, and
  more placements were thrown away. There are six.
- *Installing the new routes while the switch is reprogrammed.* Its neighbours cannot bind a link to it until it is back, so what
  could be done early is the routing and one save, perhaps 60 ms. It would take a new state for links. Not built.
- *Putting other routing off while an edit is about to go live.* Edits during a drain were no faster, since they mostly wait for a
  step that has already begun, and one drain in four took 3 s longer.
- *Fewer commits.* With no drain an edit takes five, and one generation. Each is a state that a new leader must find.
- *Keeping a tenant's analysis warm.* The profile of a large edit is flat: parsing is a tenth, analysis a fifth, the search a
  quarter and writing the segments a fifth. An edit renumbers what all of them share. Not built.
- *A higher price for switches on a bypass.* Of 200 edits in the model, 34 drain one. At 2.5 hops only 9 do, but routes end at 12.8 hops against 11.6.

## What it came to

Single runs on an idle machine of 32 cores, as an ordinary user, with etcd, by `benchmarks/main_job.py`. Edits came 1 to 1.3 s apart.
"Midway" had the pool and the first indexes, and not yet the crowds.

| | target | midway | later |
|---|---|---|---|
| an edit on `kestrel`: median, slowest of 45 and of 40 | p99 2 s | 2.15, 3.17 s | 2.07, 3.46 s |
| the same with tangled programs, of 35 | p99 2 s | 2.56, 5.01 s | |
| edits that detoured another tenant | 5% | 0 | 0 |
| 60 edits at once | 6 s | 15.9 s | 13.2 s |
| 60 first deployments | 10 s | 20.9 s | 18.7 s |
| draining 80 at random; 80 spines | 5 s | 9.5 s | 8.1 s; 11.2 s |
| leader killed, to an edit accepted | 3 s | 0.85 s | |
| idle | 1 core | 0.73 | |

**Every target of time but the dead leader's is missed, and the model promised far more than came.** It has a burst at 3.4 s. The real leader is one interpreter
that also decodes some 8,000 reports in a burst, answers every client's polls and speaks HTTP/2 to etcd. The reconciler is under half of its profile, and
the orchestrators stay near one core throughout. What is left to try is to take that work out of the process: controllers could sum up a generation's
reports, and a follower could answer polls. A slow single edit is a large program's split, 0.5 to 0.8 s, and often one switch that a bypass had to
leave, 0.2 to 0.5 s.

## Three versions in turn

The first version is b85342e, 0.1.0 is dd0bb7a, and "now" is b96ee49. They ran in the order of the table, on 32 cores of an EPYC, as
`nobody`. The first version ran only `edits`, to save time.

```sh
make_workload.py kestrel WORKLOAD --seed 771304    # and with --tangled
check_live.py WORKLOAD edits burst drain:random --store etcd --edits 25 --gap 2 --seed 771313
```

The second seed was chosen beforehand, as the first from 771304 whose 25 gaps add up to between 48 and 50 s. One of the 25 edits must be refused, and
counts with the time to its refusal. Pairs are the median and the slowest, in seconds.

| round | | first deployments | 25 edits | burst of 60 | drain of 80 | most bytes | packets sent |
|---|---|---|---|---|---|---|---|
| 1, disturbed | b85342e | 39.00, 70.02 | 10.01, 17.41 | | | 10 | 172,765 |
| 1, disturbed | dd0bb7a | 15.67, 23.65 | 2.73, 5.49 | 16.25, 23.53 | 12.68 | 5 | 312,163 |
| 1 | b96ee49 | 15.70, 20.26 | 1.84, 3.12 | 11.62, 14.12 | 7.94 | 5 | 255,967 |
| 1 | b96ee49, tangled | 18.61, 20.33 | 1.59, 3.11 | 14.59, 19.80 | 8.53 | 16 | 284,975 |
| 2 | b85342e | 17.21, 39.76 | 2.40, 5.24 | | | 10 | 163,960 |
| 2 | dd0bb7a | 9.27, 15.01 | 2.32, 4.38 | 10.85, 13.50 | 8.89 | 5 | 256,570 |
| 2 | b96ee49 | 15.12, 15.89 | 1.69, 2.79 | 11.37, 14.20 | 8.05 | 5 | 255,564 |
| 3 | b85342e | 14.87, 31.99 | 2.56, 5.24 | | | 8 | 164,191 |
| 3 | dd0bb7a | 10.70, 18.21 | 2.00, 3.41 | 11.68, 15.09 | 7.64 | 5 | 258,162 |
| 3 | b96ee49 | 17.10, 18.46 | 1.61, 2.64 | 10.91, 14.23 | 6.20 | 5 | 249,620 |

Each had 0 faults and lost no packet. During the two disturbed runs the machine's cores waited 1,378 s in all for its host, and
during the others 2 to 37 s. A second tangled run was stopped by the time limit while its packets were being judged, so it has
no figures and no verdict.

Routing a crowd of first versions once did not do what the model promised. The last is live no sooner than in 0.1.0, and the median
5 to 8 s later. That the crowds are the cause is inferred from how close the median is to the last; no run had them turned off.
