# An endpoint that comes back

## The problem

From 1 s after a failure, a packet may be lost only if it has no path. Live runs under faults kept breaking that in one way. An endpoint
was paused or cut off, the leader laid routes without it, and after it woke its flows dropped as `no_path` until the next flip. That took
3.2 s after a partition, 19 s with an overrun leader, and 24 s with none.

## The first attempt

"rollout: an endpoint that is back is not stranded, and goes first" abandoned pending routes whose missing endpoint was back, and gave the
routes that ended a stranding the right of way. It only made the leader quicker, and no speed helps when there is no leader. One seed then lost
902 packets, where it had lost 261. [Buffering](parking-at-a-dead-end.md) had taught the same once before.

We had also dismissed the right design in one line: *a generation is committed only when all its nodes hold it, and that is why no packet is mixed.*
That is the reason for switches. An endpoint runs no segment. All that matters is that it sends nothing into a generation that it does not hold,
and is sent nothing of it, and [rebinding](taking-back-a-paused-switch.md) already made sure of both.

## The options

| Option | What it gains | Why not, or what it costs |
|---|---|---|
| Do not flip for a silent endpoint, and let its old generation stand | No new protocol | Any edit or other failure needs a flip. Not built. |
| Keep the old generation open beside the new, for that endpoint | It needs nothing new | Its switches could not be reprogrammed, and it would serve a version that is no longer live. Not built. |
| Keep it in the routes, and let its controller install them on its return | Little code | A blackout takes the controllers too, and one that restarts knows nothing. Not built. |
| Buffer its flows until a leader has laid routes | It works for switches too | Nothing is lost, and nothing flows. Built for switches, below. |
| **Keep it in the routes, and let its switches hand it its share** | It needs only the nodes that its packets need anyway | One message, and the endpoint must tell a stale share from a good one. |

The flows of an invited endpoint are still listed as stranded. So every rule about harm, and the status, stayed as they were. Two things
became dead: abandoning pending routes, and keeping an old generation on an endpoint only so that it knew whose packets it dropped.

## Silent switches, and the 20 s

The same happened to a flow whose only switch was silent, say one of a rack's two while the other was drained. Switches cannot be invited. They need
banks, the writes that they have missed, and cells, none of which a neighbour has. So those flows are buffered.

That had been judged too costly, because packets for a dead rack must be counted within 5 s, and those for a rack that has woken must be kept for
as long as a leader takes. No timer on the node can do both. But the leader knows which it is, and if there is no leader nobody reads counts. So
**only a leader lets packets expire**, by sweeps, and the nodes' 20 s are gone. That limit had lost 87 and 7 packets in two runs, after
several failures in a blackout of 25 s.

A sweep drops only what the one before it found, since a leader may act on old news. The first version also buffered for killed switches, and
two tests found their drops counted 3 s later than before. A controller now says when a connection is refused, and nothing waits for such a switch.

Real backups for backups would keep traffic flowing instead of waiting. [They cover two failures and not three](backup-routes.md), and were not built.

## What the simulator then found

It had excused every loss once any node had failed, so it could not have found this. `python -m tests.simulator --paths` now fails up to four
nodes, takes the leader away at any moment, and asks of each later packet whether it had a path. The old code failed 26 of 200 seeds. The new
design passed nearly all at once, and the rest taught these:

- An endpoint whose switches were all missing from the new routes had nobody to invite it. One of them woke and passed the commit on, which closed
  its ports. Having endpoints doubt every such commit kept a deletion from finishing without controllers, so a commit now names the invited.
- A rack that was cut off whole went on sending to its own switches. On their return the leader removed the closed generation, with all that they had buffered.
- A flip that moved any port abandoned the unprocessed packets of every port.
- A wait for silent switches held nothing back, not even after they had woken. So an edit went before the repair, and dropped what waited.

## After

Live, on `tiny` at 400 packets a second. The nodes are paused, both tenants edit, the whole control plane is killed, and the nodes wake 24 s before it is restarted.

| packets lost with a path | before | after |
|---|---|---|
| an endpoint | 5,166 | 0, and none sent after it woke was over 0.3 s late |
| both switches of a rack | 10,533 | 0, but they were up to 28 s late |

The second checker, with its nine kinds of fault at once, for 4 minutes each. These are all the runs made, on a machine with four times more work than cores.
Those marked * came before the simulator's later findings were mended.

| fabric, its seed | seed | packets lost with a path | other faults |
|---|---|---|---|
| `medium`, 8812* | 21269, 19878 | 0, 0 | none |
| `medium`, 11887 | 25521 | 0 | none |
| `mixed`, 272171* | 496656 | 0 (was 348) | none |
| `mixed`, 17168* and 30842 | 15831, 23016 | 0, 0 | none |
| `planted-clos`, 312544* | 754078 | 0 (was 902) | **4 drains and 2 answers too slow** |
| `planted-clos`, 14886 | 1411 | 0 | **5 drains and 1 rollout too slow** |
| `planted-wan`, 11041 | 1906 | 0 | **3 drains, 3 rollouts and 2 answers too slow** |

In the last two, the slow drains had no leader for 18 to 40 s of their time.

**Still open.** About one seed of `--paths` in 400 still fails, where a buffered packet's version or port had gone, or its switch had no way on.
What is buffered also dies with its switch, and 128 MB do not last long at line rate. [promises.md](../../docs/reference/promises.md) has the list.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Invitations

A rack that the leader cannot reach must not hold up edits. So new generations are committed without it, and its share of the routes is left with its switches.
They hand that over when the rack answers. It goes straight to the live version, with no leader and no controller (`invitations.py`).
