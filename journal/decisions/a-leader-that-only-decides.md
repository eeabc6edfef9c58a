# A leader that only decides

## The problem

A burst of 60 edits took 14 s, and on half-full links three requests a second left some unanswered for 150 s.
[The last look](an-edit-in-two-seconds.md) had blamed the leader's one interpreter. Two profiles (py-spy, holding the lock) showed two
different diseases.

| the leader's samples | planted Clos, half full, racing tenants and drains | `kestrel`: first versions, a burst and a drain |
|---|---|---|
| rehearsing, inside the commit | 35% | 2% |
| routing, inside the planner's step | 19% | 2% |
| adding up the room for a placer, and encoding it | under 3% | 10% |
| the gate | under 3% | 4% |
| the rest of the step | 6% | 20% |

On tight links it was one thing, and repairs waited behind it. On `kestrel` the profile was flat. There the same burst took 1.2 s of the
reconciler's time in the model, and over 10 s of the real leader's.

## Rehearsing elsewhere

A rehearsal was sound because it ran on the very state that was then stored. In a worker it cannot.

| | |
|---|---|
| Rehearse in the leader unless that needs routing | Two paths, of which the common one would hide the other's bugs. |
| Fork the leader for each decision | No state to send, but a fork of a large process with threads, and caches that die with it. |
| Accept the verdict only if nothing has changed | In a burst something always has, so it comes to one rehearsal at a time. One tenant's slow one holds up all. |
| **Let a release that has passed the gate hold its room as a candidate** | Rehearsals run side by side, each beside all earlier candidates. |

What else can happen between the rehearsal and the save? Nearly all of it could as well happen just after the save, and the rollout must
survive it anyway. The exception is what the planner grants only after looking at unfinished rollouts: drains, and reserved detours. If
there is a new one of those, or the deployment itself has changed, the rehearsal is repeated. The gate runs twice.

Candidates also ended the wait of a placement for the planner's step and the save before its slot was free. That had been the largest
phase of a burst: 8.7 s at worst on a busy machine, and now 1.7 on a quiet one.

Workers keep a **mirror** of the state and are sent what has changed, so the room is added up there too. A mirror has no counts and no
progress of generations. The simulator hands its jobs the same outline, so a rehearsal that came to depend on either would fail there.

All routing now goes to workers, even of one deployment. The step waits for it, so a step that has nothing to repair is dropped when
something fails. The planner is level-triggered, and nothing is lost by that.

## One thread

With the slow work gone, the reconciler no longer needed a thread. The process pool had two more for each worker. On a machine that
1,600 nodes fill, every hand-over of the interpreter's lock waits for a core, and there were thousands a second. The leader is now
one event loop, which talks to its workers over sockets. I changed this and the candidates before the first quiet run, so **their shares
of the gain are not known.**

One thing had to be added. A request takes a dozen turns of the loop, and would wait for a tick at each. So after a tick the loop has as
long to itself as the tick took, up to 5 ms.

## Four times the size

`giant` fits on one machine, in 98 GB. Its first run showed what grew with the fabric and not with the edit.

| | share of the leader | now |
|---|---|---|
| Each step asked about all 240 deployments, three times | 24% | Most steps look only at those that are changing. |
| Each poll copied the latest reports of 6,700 nodes | 7% | Polls share a copy for 20 ms. |
| A crowd was waited for for 10 s at most, and `giant` takes a minute to deploy | | The wait grows with the crowd. No first version is detoured. |

I had rejected skipping deployments at rest, since that would be a second statement of every reason to act. It still is. But a step
looks at all of them every tick and after any mishap, so a reason that is forgotten there costs a quarter of a second.

On one machine the slowest of 20 edits then took 3.3 s. Two drains of 333 switches there were cut off by the run's time limit, after 40 s and 17 s. On 15 machines
one ended, after 54 s, and edits meanwhile took up to 41 s. In the profile of such a drain the leader is full: it gates some 170 moves twice and sends them to
mirrors, and each step that routes holds up every other for over a second. **So a large drain does not hold at four times the size.**

What still grows: a full step and a sum of the counts, four times a second; a copy of each table for each draft; and the gate's sums
over all deployments.

## Tried, and not kept

- *Routing first versions as they come, with ten placers.* The medians of their phases added up to 10.1 s, against 12.3 for the crowd.
  But the last took 18.1 s against 15.2, with 38 detours, and the burst that followed was no faster (8.2 s against 8.0).
- *More noise in the placer's prices, so that those side by side choose differently.* For 60 first versions the model needs 147 placements.
  With 6 times the noise it needed 146, and with 16 times 127.
- *The datapath's thread five steps nicer than its node's control thread.* Offered 3 Mpps, edits took 8.5 s at the median and 12.8 s
  at worst, against 8.1 and 13.7. The leader is at half a core then, and the wait is in the nodes: installing takes up to 11 s.
  The machine delivers two thirds of that traffic. I take the wait to be its queues, and have not shown it.
- *Routing while the switch is reprogrammed.* The routing is 25 ms of the wait, and would need a cache with rules for when it holds. Not built.
- *Steps that do not wait for their routes.* This is what is left to gain beside a hostile tenant and during a drain: an edit needs
  about seven steps, and each can be behind one of 0.5 to 0.9 s that claims switches for others. Answers would go stale with every
  wave, so a slow deployment could starve. Not built.

An edit's search has 0.3 s instead of 0.5. With 0.2 s, 200 edits of 40 programs, half of them tangled, ended at the same bytes and
the same number of new segments.

## What it came to

[results.md](../runs/results-of-0.1.0-to-0.4.0.md#the-main-job) has the table. The burst went from 14 s to 8, and the first deployments from 16 to 20 s to 11 to 16.
Most targets of time are still missed.

- One run had a host that withheld 700 s of its cores' time. There the first deployments took 25.5 s, the drains 10.0 and 14.0 s with edits of up to 11.4 s, and the
  slowest edits beside a flood, dry runs, ports and ranges 7.5, 3.5, 7.1 and 3.4 s.
- The two runs of 300 edits shared one machine, which was 20 cores busy on average, and the tangled cluster's first deployments fell on the other's
  first edits. Its two slowest were among those. So their p99 is an upper bound. Only 58% and 44% were live within 2 s.
- The leader used 0.5 to 0.6 of a core through those runs. Better splits from the background search each reprogram 12 to 28 switches, and
  come every few seconds for minutes after the first deployments.
- A flood of small programs detours others at every wave. Its segments fit beside other tenants' copies, and the placer likes to share a switch.

On the half-full Clos, the outside check of racing tenants and drains was run on the old and the new code side by side, at a load of 400 to 580 on
32 cores. Neither had a fault. No routing or rehearsal is left in the new leader's profile, and it acknowledged 94 versions against 81. But
its longest answer took 69 s against 53, and its longest rollout 47 s against 20. At that load the workers starve, so **this does not show that
tight fabrics are now quick.** At a load of 100 the new code acknowledged 160, with a longest answer of 17 s and 2 steps of over 0.5 s. The old, at about 40, had 142, 16 s and 20 such steps.
What is shown, by `tests/rollout/test_slow_workers.py`, is that a repair waits for no rehearsal, and for no edit's routes.
