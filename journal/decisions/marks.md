# Marks: order at a register, with no clock

## The problem

On real processes, 6 of 13 single pauses made a flow meet its register out of order, and nothing reported it. Six messages (`bypass`, `flush`, `flushed`, `overtaken`, `stuck`, `resumed`)
and six timers tried to make later packets wait for earlier ones. Each wait had to end, and when it ended too soon the answer was wrong. Ranks gave one owner hundreds of entries after four repairs.

The invariant wanted: no packet meets a register after a later one of its flow. The owner drops it instead. Steady traffic gains no byte.

## Options

Only the last was built. The others were judged on paper.

| option | for | against |
|---|---|---|
| An epoch for each way, raised when a group changes its hop | No marker in steady traffic. | A packet's place is a list with one epoch for each group that has turned, of no fixed size. It is right only if every queue, hold and gate is first in, first out, and every turn is noticed, also in the native thread. |
| Counted numbers, ways, and waits for gaps to fill | The check is local: the ingress numbers, and the owner compares. | A marker of 22 bytes after every packet that a program drops, and for every copy. A lane stands still for 0.1 s after each failure. |
| **Counted numbers, renumbered by segments, and no ways** | As local, with no such markers and no wait after a failure. | Gaps mean nothing, so the owner cannot wait for one. A returned hop cannot be taken safely. |

**Renumbering.** A run of consecutive numbers at one `Run` owns that range, since each packet runs once. Any map into the range that keeps the order leaves all comparisons as they were, on every switch.
So a segment closes the gaps of its drops, and numbers its copies in 16 spare bits. A first version let copies that found no room share a number with an ordinary packet. Two hosts could then
own the same range, so those copies now get a step of 0, and are never renumbered.

**No reverting.** With a register ahead, a group keeps a backup that works. That needs no flush, and loses nothing however deep the backup's queue is. With no leader, traffic stays on the longer way.

`tests/model/marks.py` searches all states of the rule, and finds five planted faults. `tests/forwarding/test_marks.py` checks the real renumbering in every order of four packets on two hosts.

## Costs

- Lanes have their own entries. In `benchmarks.control.placement` the mean for a deployment rose from 161 to 194, and the most from 881 to 1,080.
- An origin has 24 bytes, not 8, and each packet is looked up once for each register. The effect on packet rates was not measured.
- After a failure, packets may reach a port out of order.

## What failed

The rule was right at once, but for one hole: in 4 of 400 seeds a rack numbered a new packet before the strays that it had kept. All other work went into losing fewer packets, since only those sent within 1 s of a failure may be lost.

| seen | cause | change | after |
|---|---|---|---|
| Links healed in some order, and a backlog was overtaken. | A backup that refused was left at once for the hop that returned first. | Wait 1 s for it. | With the next row: seeds of 500 that lost a packet sent over 1.3 s after a failure fell from 30 to 13. |
| A repair overtook packets on a switch. | It was laid before the leader heard of them. | Lay it again, and resume groups whose hops are silent. | |
| 75 packets, sent up to 7 s after five pauses | An owner with no cells buffers only once it is superseded, by routes that have no `Resume` for it. | Repairs resume such owners in advance. | None overtaken in 200 seeds of that test. |
| A pause of a leaf's only uplink lost 1.0 s of packets. | The leaf took them until it fenced the uplink, and had no way on. | Refuse after 0.45 s of silence. | The last lost was sent at 0.39 s. |
| A pause of an owner lost 1.36 s. | A detour began to probe it only after the first fence. It woke, took that queue, and was left out of the routes. | A node that finds itself fenced ends all its sessions. | In 40 pauses the last lost was sent at 0.16 s. |
| A recirculating program lost what was resumed. | The patience of both passes ran out together. | A later step's patience begins when the earlier has ended. | |

A wrong guess: that a `Deliver` needs no time limit at all. A rack that is out of the leader's reach can keep old routes open for good, so the limit stays while a commit has invited endpoints.

## Results

On one machine, with 800 packets a second, in 27 pauses and kills of the owner and the two switches before it: no count was out of order, and the last packet lost was sent 0.39 s after the failure.
The longest gap between deliveries after a kill was 36 to 125 ms. A program with two stateful segments, recirculation and three copies kept its order in 20 drains, kills and pauses, and lost nothing in the drains.
A drain under a queue of 2.6 s reordered nothing at the port.

**Left.** A rack that is paused or cut off with its switches sends its backlog into old routes, where its next packets can overtake it. Those are dropped and counted.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Order at a register

That alone keeps the order (`marks.py`). All other rules only save packets from being dropped:

- The first segment can tell flows apart, so it runs a late packet that only other flows have passed (`flow_order.py`).
- A flow that has turned to a backup stays there until that fails or new routes come, even if the usual hop returns.
- Packets that a repair resumes are sorted by their marks, and meet the register before new ones (`waits.py`).

## Details that datapath.md leaves out

These hold as of 0.7.0.

### Marks

A packet's [mark](../../docs/design/forwarding.md#order-at-a-register) costs no bytes. Both ends of a link count each tag's packets, and a **marker** of 22 bytes corrects the count where it would be wrong:
for a lane's first packet on a link, and after packets were shed or lost.

Steady traffic needs no marker, whatever the program drops or copies. The exception is a program that makes 65,536 copies of a packet ahead of a register, or 256 at each of two places, or 16 at each of four. Each copy then has a marker.
