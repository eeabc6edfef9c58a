# Digests, idle time-outs, direct meters and queues

> **Superseded in part.** Digests are no longer read from a ring by time, but wait in [a queue with a cursor for each role](controller-queues.md).

**The problem.** A learning switch, a flow cache and ECN marking all went live with a warning, and could not do their job. Each needs
something that one switch has and a chain of copies has not: one place where digests leave, one clock for each row, one queue.

Unless a row has figures, its option was judged and not built.

## Digests

| option | why not |
|---|---|
| A clone to the CPU port, with the values in a header | The values would cross every cut to the last segment, and then the fabric. It needs a `cpu_port`, which such programs lack, and it bends the accounts. |
| A ring in a register | Nothing new below the loader. But a register has one owner, which every packet of the deployment would have to visit. |
| An upcall for each digest | A flood of unknown addresses would wake Python at line rate, on a switch that other tenants share. |
| **A ring on each copy, which the leader polls** | Chosen. It is loads and stores, so neither executor changed. The leader sets the pace. |

The first design took records out of the ring. A fetch that is cancelled while it waits, as when a controller reconnects, then swallows the
next digest. Reading by time takes nothing away, so any fetch can be lost or repeated.

## Idle time-outs

A row's packets are spread over copies, so no switch can say that it is idle. A time of last hit for each row would need a new instruction,
and clocks that agree between machines. Direct counters were already summed over copies, so a table with time-outs gets one, and the
leader looks for sums that stand still. The price is work in the leader for each row with a time-out, which is why a sweep is paced.
A direct counter remembers deleted rows for ever. A flow cache would have leaked by that, so these hidden ones forget.

## Direct meters

| option | why not |
|---|---|
| The rates as further arguments of every action | No further stage. But naming the meter would change the actions, so no entry could be kept, and const entries and members could have none. |
| A second table with the same keys | Every row needs a twin, rated or not, or a shorter prefix would lend its rates. That doubles the TCAM. |
| Buckets found by a hash of the row | Two rows would share a rate now and then, and nobody could tell. |
| **The engine gives the row's id, which keys the table of rates** | Chosen. The rest is the indirect meter's rewriting. The write that gives rates also picks a free cell. |

## Paying only when asked

Rewriting every meter would give most large programs a register, and so an owner, for a feature that their users never turn on. Before, a
controller was told to name the meter in the file first, which no controller written for `simple_switch_grpc` can do. Now its first write
submits the edit itself. The same step gave digests and value sets to controllers, and removed six kinds of warning.
It has a cost: that one write takes a rollout, and can be refused.

Idle time-outs are always ready, since a direct counter takes no stage and no memory.

## Queues

The first plan was to show the outbox. It is nearly always empty: traffic within demand fits by admission, excess is shed when half of the link's
credit is gone, and a second of credit absorbs the rest. The backlog of a real link is the credit that has been spent.

The link that a packet leaves by is not enough either. A last segment often runs beside the destination, whose link has no limit. So the
receiver follows the sender's credit from what arrives, and a segment sees the longer of two queues. To see the whole route, packets
would have to carry the worst depth so far, and even that would miss the links after the last segment.

## What it costs

On a loaded machine, with one deployment.

| | |
|---|---|
| From a packet to its digest at the controller | 6 ms at the median, and 20 at worst of 100 |
| A burst of 3,000 new senders | all reported |
| A flood of 7,800 new senders a second | 2,300 digests a second, for 0.02 more of a core in the leader |
| A notification's lateness, with 0, 1,000 and 50,000 other rows watched | 0.15, 0.2 and 6 s, for at most 0.02 of a core |
| The bytecode of the corpus's and the examples' 22 programs | the same to the byte, but for the three that read a queue or have time-outs |

## Wrong guesses

- *Any bytecode becomes machine code.* LLVM knew the swaps that turn a CRC round for a reversal of bits, and made of them a vector
  instruction with a table of data, which code without a linker cannot have. Any tenant's program that reversed bits had stayed bytecode.
- *`omit_defaults` shortens an array.* It does not in msgspec, so every row looked as if it had a time-out, of 0 s. The first live test found it.
- *After its edit, only the updates that asked for it need be planned again.* A `MODIFY` behind the `INSERT` that turned a digest on had been
  judged by the old program, and was `NOT_FOUND`. Giving `simple_switch_grpc` the same batch showed it.

## Details that controllers.md leaves out

These hold as of 0.7.0.

### Digests

| limit | |
|---|---|
| for each primary | 50,000 digests a second, in up to 4,000 lists. Each fetch from a switch counts as 250 digests. |
| a wide digest | Counts once for each 8 members or 256 bytes. |
| a digest that is slow to encode | Counts ten times. That is any but a struct or a tuple of `bit<W>`, and all in a program that translates a type to strings. |
| unacknowledged | 65,536 for all of a deployment's digests and roles. Beyond that the oldest may come again. |

### Digests

A digest with no named type, as in `digest(1, {a, b})`, has different names in p4c's P4Info and its JSON. It is found by its members' widths, so two such digests must differ in those, and an edit that changes them turns it off.
