# A packet costs no more when the machine is behind

**Problem.** At 3 million packets a second the fabric lost 17 to 31%, and did not recover once it had fallen behind. A packet cost about 0.05 µs a hop in the datapath, and 1.1 µs
once its link had a backlog, since Python then took the link's packets and every later packet had to follow them.

## How it was measured

`line_rate` ran `medium` on four cores that other work shared, with about ten edits and a drain, at a rate that the drain overloads. Wrappers counted each turn of Python by its caller,
and each packet that reached Python by its outlet. **Each figure is from one run.** Counts repeat well on such a machine, and losses and delays do not, so only counts are compared.
Two of the counts are now the metrics `tasuki_slow_path_packets` and `tasuki_slow_path_turns`.

At first, of 27 million packets sent at 500,000 a second, Python handled 28.7 million for links, 11.4 million at gates, 5.0 million in holds and 0.6 million for hosts.

## What each change gained

The first two rows compare runs at 500,000 a second, and the last two runs at 400,000. The third compares one with the other.

| change | before | after |
|---|---|---|
| **Outboxes in the datapath:** packets through Python for links | 28.7 million | none |
| the same: Python's processor time under the lock; the time for which it held the lock | 67 s; 627 s | 41 s; 309 s |
| **A holder is offloaded with its lots,** and while superseded: packets through Python at gates, for each one sent | 0.34 | 0.14 to 0.20, and 0.12 to 0.15 more that are only handed back and forth |
| **No doubt about a neighbour that only waits for a core:** turns for ticks | 24,828 | 2,827 |
| **No turn for a notice that moves no limit:** turns for notices | 5,096 | 1,122 |

With these and the [shared rings](shared-rings.md), all 32 cores lost 2.5% at 3 million a second, on 20.5 cores. All but 391 of those packets were the largest tenant's. [Weights](weighing-nodes.md) removed most of the rest.

These were not measured alone. Each but the last two has a test of its mechanism.

- A flip's messages pass their deployment's backlog.
- A hold that is being released shrinks at every turn.
- The changes to [limits](#limits).
- A waiting batch is copied once where it was copied twice, and Python keeps the GIL if the lock is free.
- The register log wakes twice a second, and not five times. It was 17% of nodes' Python in a steady fabric, by a sampling profile, and under 4% in a drain. The files that it makes at a first copy were not among the 70 costliest functions.

## Where a link's backlog lives

- *Leave it in the link's outlet, and let Python's turns pass it by.* The smallest change. But a `Close` must follow its packets and a `Commit` must lead them, so each flip would pull the backlog into Python.
- *One native queue for each link, under Python's outbox.* It keeps order, but one tenant's backlog would delay all others, and whatever overflowed into Python would bring the cliff back.
- *The shared ring as the queue.* It works only within one machine, and unread batches would have to be taken back from a fenced neighbour. A prototype showed no clear gain on 32 cores.
- *The whole outbox, with its messages and its shares.* Chosen. Python's flushing, its timer for credit and the flag that stopped the datapath behind it are gone. The simulator keeps the Python outbox, and a test holds the two together.

The price is that packets which wait for a probe's answer no longer take their backup natively if the link dies. Python moves them, in its next turn.

## Messages that pass packets

A register's hand-over takes about four trips along streams, which often share their tenant's links. In one queue, each trip waited for the backlog, while the next generation held its packets.
A message may pass if it could as well have had another link: a stream's messages, `Bind`, `Commit`, and the answers that go against the packets. It passes only packets and the messages that follow packets,
so no two messages about a session change places. Queues under 16 KB are not passed, which leaves the simulator's recorded seeds as they were. The tests of forwarding, and the simulator's tests of registers, order and outages,
also passed with that threshold at 0, and one test keeps it there.

## Limits

A log of every limit showed that **three notices cost 1.35 million packets.** A backlog moved along its route in a lump, and grazed the 128 MB of one outbox. That began a limit. From then on every queue that stood
for 0.4 s lowered it, for the ten seconds in which the lump was worked off. Now a limit that is only for memory goes as fast as it came, and an outbox that grows slowly may fill to 224 MB. In a model of that episode,
under 4% of ten seconds' packets are shed. The one real run afterwards had no notice of full memory, so it shows nothing either way.

A limit also took about four seconds to climb back from a few percent. After 0.8 s with no notice at all it now rises by half at each step. Two models of a slow link at first failed with that rule, because they gave the
policer only its severest notices. They now give it all, as a node does, and their bounds are the same.

## Wrong guesses

- **That packets in Python were the whole feedback.** Once the outboxes were native, turns cost more than packets: about 0.2 ms each, even with nothing to do. Most were ticks. Each silence of 150 ms had every way to a register
  doubted, and each doubted node ticked for three seconds, which made more silences.
- **That holds had to be native.** Holds and gates together were about 15% of nodes' Python in a drain, and a third of that was the segments' own work. They still pass through Python, as whole batches.
- **That a late receipt was what kept a gate in Python.** It was that Python publishes at every tick. A holder whose receipts took over 50 ms always had one outstanding, and so never counted as steady.
- **That a node should get weight once it is behind.** [Weight by use](weighing-nodes.md) did much better.

## What is not achieved

**Twice the capacity still collapsed the fabric,** until each lane got [a window](a-window-for-each-lane.md). On four cores that carried about 800,000 packets a second, 1.6 million were offered within demand for 30 s. It delivered 40,000 to 370,000 a second meanwhile, and needed 9 to 14 s to work off its
queues afterwards. The goal was 90%, and 2 s. There are three causes.

- Traffic within demand is let in for 4 s, since a stall looks the same until then. Each queue is judged alone, so a route of fifteen hops gathers many seconds. The cores go to the first hops, and little comes out.
- The generator and the endpoints share the cores, and took nearly half of them to make and shed the surplus.
- Searches for better splits still flipped routes during the overload, and each flip holds a whole backlog.

A signal of each deployment's whole delay would shed sooner. It was not built, since shedding sooner is just what the run at 3 million must not do.

**Python still holds the lock while it waits for a core.** In a drain on a full machine it holds the lock for about ten times its processor time. That is 2 to 3% of all nodes' time. Only fewer and shorter turns, and the weights, reduce it.

**Registers still cause a quarter of all wake-ups.** A prototype with one export for each batch saved 5% of wake-ups and no cores. Nearer standbys would save more.

## Register slips in an overload are the checker's

The checker counts a slip whenever a flow's counter stops keeping step with its sequence numbers, so each run of shed packets makes one. For one run it was given a rule that allows for shedding at the ingress: between two delivered packets of a flow,
the counter must rise by exactly one, or by the gap in their numbers. With 1,525,175 of 20 million packets shed, through edits and a drain, there were **no slips.** The usual rule gave about six for each thousand shed. The checker was left as it is.

## Details that datapath.md leaves out

These hold as of 0.7.0.

### How packets move

- What is routine stays native, even a backlog, since Python would make each packet dearer just when the machine is behind.
  That includes a register's writes and receipts while no role changes. Python takes a register back before it decides anything about it.
