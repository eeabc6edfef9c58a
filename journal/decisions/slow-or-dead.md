# Telling a slow neighbour from a dead one

**Problem.** From 1 s after a switch fails, a packet may be lost only if it has no path. A killed switch is
easy, since its streams end. A frozen one looks just like one that is waiting for a core, and 1,620
processes share 32 cores. All figures are from a machine that other work was using too.

## Options

**Heartbeats.** Not built, because the arithmetic is bad enough. A wake-up of an idle node costs about
195 µs here (0.054 cores for 277 wake-ups a second, on `small`), most of it cold caches. Ten heartbeats a
second on Kestrel's 20,640 link directions would be some 40 cores, against a budget of 3. And a missed
heartbeat would still not say which of the two it was.

**Send, and resend on the backup if no acknowledgement comes.** Not built. The neighbour may have passed
the packet on before it froze, and the host would get it twice.

**Send only to a neighbour heard from lately; otherwise probe, and hold.** Chosen. A packet is then either
on the wire or still here, never both, so what was held can take the backup. A wrong suspicion costs delay
and not loss, so the fence time can be generous. An idle link costs nothing. The price is a round trip
before the first packet on a quiet link: a hop takes 0.50 ms at 2 packets a second, 0.19 ms at 100, and
0.11 ms at 1,000 (`benchmarks/packets/links.py --pods 2 --routes 1 --pps N`).

## How lately?

What is sent between the freeze and the end of trust is lost, so that window is the outage.

| trusted for | `check_live.py switch-crash switch-pause no-path` | longest outage | nodes' cores, `small` at 200 pps |
|---|---|---|---|
| 450 ms (0d74710) | `small`, 0 faults | 0.471 s | 0.463 |
| 170 ms | `medium`, 0 faults | 0.185 s | 0.456 |

I expected the short window to cost a good deal more in probes. With the same code around it, the difference
was lost in the noise. It does show where nearly every link is quiet: at 750 packets a second over 60
routes, a hop took about three wake-ups (probe, answer, packet) and 340 µs.

## Whose silence is it?

A node that was itself not running must not blame its neighbours. So silence is counted in timer checks,
six to a fence time, and not read from the clock; a late check counts once. The sockets are read once more
before the verdict.

That was not enough. With about four runnable processes for each core, 1 Mpps through 1,254 nodes fenced a
healthy switch. Its neighbour was running well, and it was not. Now a check counts for a quarter while the
machine has no core to spare, and a link keeps the capacity that it could not use while it waited. No
later run of that benchmark logged a fence, the overloaded ones in [batching.md](batching.md) included.

With real programs at 1 Mpps on a full machine, the busiest register owner fell 200 MB behind and was fenced.
The one place where a node did unbounded work without looking at its links was the release of a hold. That
now goes 2 MB at a time, and what waits for one link is capped at 128 MB.

## Asking the kernel

The quarter rate asks about the wrong machine when there are several, and 3.6 s is too little anyway. With `medium`
on two loopback "machines" of one and two cores, offered 1.5 Mpps and nine edits, 263 links were fenced and
controllers gave nodes up 471 times (some at start-up). Nothing had failed. 20 million packets were dropped as
`no_path`, and 8.6 million as `switch_failure`.

- *Have each node say that its machine is full.* Not built. A switch paused on such a machine would take four times
  as long to find, and a node that is slow on its own would still be fenced.
- *Take TCP's acknowledgements as a sign of life.* Not built. The kernel acknowledges for a paused process too.
- *Ask the kernel that runs it.* Chosen. `/proc` tells a runnable process from a stopped one, and the supervisor
  answers a datagram with that. Only a silence of 150 ms asks, so a healthy cluster pays nothing. A stopped switch is
  fenced after 0.9 s even on a full machine. An answer only sets how long to wait, so a wrong one mixes nothing.

The same run then had no fence. One node was still given up by its controller, 1.3 s into a reprogramming. The
first lookout read only the main thread's state, and that sleeps while another thread holds the GIL. Now any counts.

The lookout competes for the same cores, so the supervisor raises its priority where it may. Without that, 0.4 Mpps
on the same three cores had no fence either. It has not been tried with hundreds of nodes asking at once.

## Two races in dialling

If both ends may open a session, two crossing dials can each replace the other. Only the lower name opens
one. The higher knocks, so it too learns at once that a neighbour is gone.

A test that failed only on a busy machine found the other: a dial begun while a switch was down failed
after the switch was back, and took with it a generation installed in between. A failed dial is now
repeated if anything was queued for the link after it began.

## What remains

The routes of register writes are probed about twice a second even when idle, since a standby must notice a
frozen owner. Using one timer for all of a node's links, and cancelling the check once a probe is answered,
took idle `small` from 0.075 cores to 0.054.

Packets that come one at a time are dear: 0.29 ms of CPU a hop, for 200 a second over 30 routes of 140 nodes. `perf`
shows no hot spot. 63% is in the interpreter, spread thinly, 25% in the kernel, and under 1% in the engine. Nearly
every link is then quiet, so a hop is three wake-ups, and only a longer trust would save two. Nothing was changed.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Silent neighbours

A node sends packets only on a link that it has heard from lately. Otherwise it probes the link, and holds the packets. If the silence outlasts the **fence time**,
the node ends the session, and the held packets take the backup. So a slow neighbour costs delay and not loss, and most idle links need no heartbeat.

Overload must not be taken for failure, so the node asks the neighbour's machine why it is silent.
