# One mechanism for every change: generations that close in-band

> **Superseded in part.** Generations and closing stand. A register no longer moves or fails over by the `close` marker alone, but by [terms](terms-and-an-arbiter.md).

## The problem

An edit, a drain, a repair, a deletion and an undo all move traffic from one set of routes to another. Each
needs the same three proofs: that no packet is mixed, that a switch is empty before it is touched, and that
registers arrive whole. The orchestrator may die between any two steps. The starting design had a tag that
is the same on every switch, counters or markers as the proof, and a separate protocol for registers.

## Options

These were weighed on paper, before there was code to measure. Only the last was built.

1. **Tags that mean the same everywhere**, one for each version and leg. A backup then has to be a
   loop-free alternate, and a Clos has none on the way down: a spine has one link into a pod. A detour needs
   a tag of its own for each protected switch, which passes 65,536 tags at a few hundred deployments and
   makes the tag three or four bytes.
2. **Updating routes in place** for drains and repairs, and two phases only for new versions. It writes
   fewer entries, but it is a second mechanism, with its own ways to loop.
3. **Proof by counters**: poll until what entered equals what left. After a crash the sums never meet, and
   the hand-over of registers would wait on the orchestrator, which may be dead.
4. **Tags that name an entry on the next node, and markers that follow the last packet.** Every change is a
   new *generation*, a whole acyclic graph with its backups. See [docs/forwarding.md](../../docs/design/forwarding.md).

## What the last one bought

- The tag is **two bytes** whatever the size of the fabric, since it only has to tell apart one switch's entries.
- The marker that proves a switch empty also releases a register to its next owner, and tells a standby
  that its owner is dead. There is no separate hand-over protocol, and no timer in any of the three.
- An endpoint is just another node, so steering it off a switch is an ordinary generation.
- An edge belongs to one session of a link. A paused switch that wakes has no live edge, so no link epochs
  are stored anywhere. My first sketch kept them in the store, with a write for each broken link.

The cost is that a detour rewrites all of a deployment's entries, on about 80 nodes. One write to 80 nodes
takes 13 to 17 ms (`benchmarks/control/southbound.py`), against 1,000 ms to reprogram one switch.

## Counting what a dead switch took

The starting design had each sender count its unacknowledged batches. That misses packets which the dead
switch had acknowledged and still held, and all those between two neighbours that die together. Instead,
endpoints count what enters and leaves, every node counts its drops, and when a generation has closed the
remainder is `switch_failure`. It needs no state per batch, and holds for any number of switch failures.

I took a killed endpoint's lost counts for a harmless gap, and the simulator excused all accounts once one had
died. That was wrong. The [promise check](../runs/what-the-promise-check-found.md) twice found one packet too few counted
(772 of at least 773, and 376 of 377), each time after an endpoint was killed. What had entered there since
its last report was missing from the sum, while the deliveries were in it, and so cancelled real losses. With
the excuse narrowed to packets that no surviving node could know of, 4 of 2,000 seeds failed (31, 299, 435, 755).

- **The endpoint announces its count ahead of each batch.** Not built: at light load a batch is one packet,
  so this doubles the messages on every endpoint's link.
- **One second total for the generation, from all the first switches.** Not built: one killed endpoint and
  a killed switch in another rack would spoil both totals.
- **Switches count arrivals by endpoint**, and the books take the larger account of each endpoint. Built. The
  native loop forwards a 256-byte packet in 21.7 ns with the count and 21.4 ns without (CPU time, best of
  15, on a shared machine), and only links from endpoints are counted.

An endpoint and one of its own switches, both killed before they report, can still hide losses.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Closing

- An entry closes once all its sources have closed and it holds no packet. It then sends `close` to each of its next hops. The graph is acyclic, so closing runs through all of it.
  A node reports a generation `CLOSED` when its entries have closed, and its neighbours have confirmed all that it sent them, or are dead.
  That is the proof that a switch is empty, and may be reprogrammed or turned off.
