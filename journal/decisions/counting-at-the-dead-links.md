# Counting at the dead links

**The problem.** Counts may be 5 s behind, and what dies inside a switch was known only when its generation had closed.
That takes a repair: routes, a commit and a closing. So the leader held counts back while a repair was slow. On 8 cores,
with 80 switches killed, it showed no status for 6.5 s, just when an operator wants one. We had already
[hurried repairs](repairing-in-time.md) and [given them the processor](a-starved-control-plane.md). Each made the wait shorter,
and neither could end it, since a repair has no upper bound on a full machine.

| option | |
|---|---|
| Wait for a lull in the news before routing (3748b3d) | Kept. The median hold fell from 3.0 to 2.0 s, but the next check still found 6.5 s. |
| Show what has entered and not left, as an upper bound | Not built. Reports are up to 2 s apart, so it would call 2 s of a tenant's traffic lost, and later take that back. |
| Count each batch by generation in Python, as it is sent | Not built. It would add Python's time to every packet at every hop. |
| **Count in the loop what crosses each link** (70dbbcd) | One more increment for a packet that arrives, and one for a packet that leaves. A forwarded packet took 26 to 29 ns before, and 26 to 28 after. |

Nothing crosses a dead link, so the counts at its live ends are final, whenever they were reported. What went into
the dead links and did not come out, less what the dead had reported dropping, is exactly what the books say later. The leader
works it out when asked, so it needs no step of the planner. The books remain the durable record.

In 400 simulated runs with node faults, 345 generations had an early figure. In 334 it was the final one. Eleven ended
higher. In the three of those that I traced, a further failure had come between, and the other eight had one in the log too.

**What review found.** A figure that only a reader had remembered was lost if a second failure came before any reader, so the
leader now remembers it at each step. And the figure can fall: a switch that was only cut off may return, with packets that
had been called lost. In 550 runs `switch_failure` fell 44 times, against 38 without early figures.

## A hold that waited for nothing

On real machines, with a fifth of the fabric out, counts were held for 13 and 15 s, long after the failure. We first blamed a
change to the age of repairs, wrongly. Logging the overdue generations showed some that lay wholly on the dead machine. No
live node has seen their links die, so the planner leaves them alone, and their losses are unknown until the machine returns.
Any step of over 3 s then began a hold that nothing could end. Now a generation that a step has seen, and left with no
successor, is not waited for.

The steps were that slow because every deployment with a dead rack was routed anew whenever any switch came back from
reprogramming. No switch can stand in for a rack, so those now keep their routes until one of their own nodes returns.

| kestrel on 8 cores, 315 or 330 nodes killed for 65 s; three machines | before | after (c47f2dd) |
|---|---|---|
| longest wait between readings of the counts | 15.8, 15.5, 15.4 s | 1.2, 3.6, 1.8 s |
| generations committed with stranded flows | 866, 710, 948 | 300, 307, 288 |
| time in steps of over 0.5 s | 123, 158, 155 s | 58, 117, 107 s |

**That was not all.** The next run on real machines had a hold of 15 s again. Its checker suspected a deployment that was edited
during the outage. Instead of guessing, we had the simulator lose a pod under edits and deletions, and report any generation
that was waited for over 5 s. Four of 160 runs had one, and each was of a deployment that had been *deleted* while packets
were parked, as one had been in the real run. Nothing resumes those, so they wait out their 20 s. Nobody can read a deleted
deployment's counts, so it is no longer waited for. In 500 runs no wait then passed 3 s.

## What only the soaks found

Fourteen shorter runs had not shown it, and then four of five soaks broke `counts_keep_up`, each once in an hour. Each time an endpoint
had been paused just before the leader failed. The old hold had done a second job that nobody had written down: it kept a new leader
quiet until its repairs had decided on the packets parked meanwhile. With the losses known early, the leader answered a second before it
dropped those. So after an absence it waits for the repairs again (e81fc93). With that sequence forced three times in a run on `medium`,
two runs of two broke before, and none of two after. The four soaks were repeated on b85168f, and none showed it.

## The checker's share

The other gaps were the checker's own, which starved beside 1,620 nodes. We first had it note its lateness, and excused that
(fd0e49f). A review hid a lie behind the excuse, and it still failed leaders that had answered at once. So the excuse is gone,
and the timed readings come from a process of their own, ahead of the nodes.

| `--minutes 0.5 --phases mass mass mass` on 8 cores, two runs each | longest wait between readings |
|---|---|
| 96c1c9b | up to 14.4 s; one of 6.5 s was the leader's |
| counting at the dead links | 6.5 and 8.1 s; none just after a kill |
| that, and the checker's own process | 1.3 and 1.4 s |

## Who moves first

Those runs also showed deployments that had lost both copies of a segment waiting 20 s and more for their turn to be placed, and then
moving twice, since the two deaths had been noticed a second apart. They now go first, and leave every switch that is down.
That change was not measured by itself.
