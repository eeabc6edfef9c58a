# Copies and passes

**The problem.** The loader deleted `clone`, dropped whatever set `mcast_grp`, and refused `recirculate`. Of 106 public
programs, 22 multicast, 19 clone and 10 recirculate. Making them work touches every layer, so the question was which design
needs least in each.

## Where to make the copies

| option | what it needs | why not |
|---|---|---|
| Force a cut between ingress and egress, and replicate on that link | a new kind of route entry, groups stored apart from entries | a program that fits one switch would take two, and an array that both pipelines use could not exist |
| Send each copy round the whole chain again, marked "egress only" | only the passes' machinery | all that egress reads would cross every cut whole: about 110 bytes for switch.p4, against the 24 that the compiler leaves |
| Run ingress again for each copy, with its effects off | no saved state | a register read or a random draw would differ the second time |
| **A table whose row runs all its actions** | one rule in the engine, one ordering in the compiler | chosen |

A selector's row already held a list of calls. So a group is one row, and the store, writes, revisions and banks did not change. The
engine saves its variables at the table and is called again for each copy, so the loop needs only a count. The compiler sees an
ordinary table, and pure work may still move across it.

The rewriting is in the loader, and not a pass that callers must remember. No later layer has a statement for a clone. An ingress
clone's headers are "noted at the start and put back", which the compiler reduces to the frame as it arrived. The price is that the
interpreter is no second opinion on the rewriting. That comes from `simple_switch` itself and from p4c's tests.

The first engine saved with one store for each variable. That took switch.p4's machine code from 2.4 s to 11 s to compile. One
instruction for the whole block brought it to 7.4 s, and onos-fabric's from 0.65 s to 0.22 s (0.15 s before any of this).

## Passes

Unrolling the program would double its tables, and cannot parse a frame twice. So the *routes* are unrolled: one layer for each pass,
over the same hosts. Closing, draining and holds needed no change. Three things did, of which only the first was foreseen: a buffered packet must
resume in its own layer; the first segment now meets packets that another copy of it has stamped; and a packet with no revision must
not be given one on its second pass.

## Wrong guesses

- *An egress clone needs little.* p4c turns a nested control's parameters into headers that are never emitted, and `simple_switch` keeps
  those in a clone. fabric-tna's envelope was 282 bytes. Liveness removes the scratch copies, but its INT report really is about 50 bytes
  of such headers, so it does not fit a budget of 48. Running the clone's egress again inside the last switch would avoid the link. That
  needs a last segment with all of egress as it was written, which is not built.
- *The books need only one more term.* The simulator showed that copies which a failed switch had not reported cancel real losses as they
  are delivered. A copier is now a source, like an endpoint, whose neighbours count what it sends. The first form of that bound, "all that left
  anywhere since its last report", would have charged hours of traffic to an idle standby.
- *A copy's share can be a number for each packet.* With a table that fans out in each of three segments, a tenant would get `fan_out`
  cubed. A rate does not compound.
- *A clone costs only its own values.* Any truncation turned off the pass that lets values travel in the room by which a packet will grow, and
  every program that clones now has one. NetCache went from 7 bytes to 84. A session's truncation is the port's doing, so it no longer counts.

## A loss that the checker excused

Seed 283 lost four packets and counted three. The first answer was to let the copies of any switch that was ever taken for dead count
once for each packet. That was an excuse: it waived copies that had been reported, and a review caught it. The rule again covers only
copies whose maker was killed before a report of them was stored.

The review guessed that the missing packet was one of those copies. Printing each generation's balances showed that they were counted
exactly, and that the fault was in an earlier generation. Its copier crashed, restarted and was ordered to reload before the generation
closed. A newer pipeline was taken as proof that a switch had closed in order, so nothing was added for its unreported copies.
They were delivered, the balance came to -10, and one real loss vanished in it. On a busy switch it could have been any number.

A tally now records which generations its node has reported as closed, and only that clears a copier or its neighbour.
Asking whether a neighbour's link to it was cut would have needed no stored field, but says nothing if the neighbour died too.
The price is the usual upper bound: that seed now shows 69 for its 4 losses.

## What it costs

Carried bytes, and after the plus the envelope. One search of 2 s each on a loaded machine, so a few bytes are noise.

| program | switches | with copies | with them taken out |
|---|---|---|---|
| switch.p4 | 12 stages | 29 + 20, or 28 without its egress clones | 28 |
| ONOS fabric-full | 12 stages | 8 | 2 |
| fabric-tna with UPF and INT | 12 stages | 33 + 76, or 9 + 2 without its egress clones | 0 |
| PINS | 12 stages | 72, or 40 without its clones | |
| switch.p4 | 6 stages | 133 + 20, or 47 without its egress clones | 46 |
| NetCache | 6 stages | 6 + 22 | 7 |
| ONOS fabric-spgw, UP4, GEANT's INT, SRv6 | 6 stages | 9, 4, 8, 6 | 2, 3, 0, 0 |

switch.p4's 133 is not all that its clones need. An egress clone can come with any set of headers, so the compiler may no longer take
IPv4 and IPv6 to exclude each other.

## A stash, for envelopes that cannot fit

fabric-tna with UPF and INT was accepted only with its egress clones left out, and so made no INT report. Its envelope is 76 bytes.

| option | bytes | |
|---|---|---|
| Sharper liveness | about 60, by hand | Padding and constants would go. The report's own values are more than the budget. |
| Run the clone's egress again inside the last switch | 0 | That segment would have to be all of egress as written, and the packet loop would need passes of its own. Not built. |
| **Leave the values in a register, and send a ticket** | 13, and 6 carried | Chosen. Only the loader knows of it: owners, hand-overs and drains were there already. |

It is tried only after a refusal, since it makes every packet visit one switch. The ticket was first to be a counter alone. A standby that
takes over may lack the last 50 ms of writes, and would then give the same tickets out again, so the ticket has a CRC of the cell.

Holding it against `simple_switch` found an older fault. An ingress clone kept what ingress had put in a header that is invalid again in the
clone, and fabric-tna reads its bridged metadata from one such. On `simple_switch` those fields hold whatever an earlier packet left, so the
comparison clears them there, as it already did on arrival.

## Details that replication.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/replication.md) has the rules that they refine.

The loader rewrites these primitives as ordinary tables and headers (`tasuki.p4.replication`), so the compiler, the store and
writes know next to nothing of them. A switch knows two rules.

1. At a table that **fans out**, every action of the row runs, each on a copy. The engine saves its variables there, and
   comes back for each copy. The compiler keeps counters, registers and random draws on their own side of such a table.
2. A packet that leaves with an envelope goes to port 511. The routes have one layer for each pass, so that port leads to
   the first segment of the next layer. The graph stays acyclic, and the packet carries no count.

A stock `simple_switch` knows neither rule, so on one these segments make no copy and no further pass.

- `python -m benchmarks.compiler.stf P4C_SOURCES/testdata` runs p4c's own packet tests, unsplit and at random cuts.
- `python -m benchmarks.compiler.p4_agreement PROGRAM.json` holds any program against `simple_switch`, with drawn groups and sessions.
- `python -m tests.simulator --copies` holds every promise for each copy and pass, under faults.
- When a switch that makes copies fails, `switch_failure` is an upper bound. A packet of which several such copies were lost counts once.
  The same holds if the switch restarts and is reprogrammed before its old routes have closed. A copy that the switch had reported is always counted separately.
  If several such switches fail, or one fails with a neighbour, the bound is all that has left the routes since the earliest of their last reports.

### Groups and sessions

`instance` is what the copy sees as `egress_rid`. A deployment may have 2,048 groups and 1,024 sessions, of 1,024
replicas each. They are entries like any others: every copy and every pass of a packet meets the same writes. A group or session
that the program has no way to ask for is kept all the same, and takes no room on a switch. P4Runtime reads it, and
`tasuki entries list` leaves it out. A later version that does ask gets it, like any [written row](../../docs/reference/entries.md#writes-and-versions).

### The accounts

If a switch that makes copies fails, its next process brings its last counts. Until then, or if they die with its machine, nobody knows how many it had made since its last report. All that its neighbours got from it
in that time is then counted as `switch_failure`, which is an upper bound. A packet of which several such copies were lost counts once, but a copy that the switch had reported is always counted separately.

| A switch that makes copies | The counts |
|---|---|
| is out of reach | `counts_age_s` rises until it answers, is known to be dead, is given up, or leaves the fabric. If it answers, its copies are counted, and `switch_failure` becomes exact. |
| crashes, and restarts with its counts | They become exact. `count_gaps` rises only if that takes over 4 s. |
| is given up, or dies with its machine | `count_gaps` rises. Once it has restarted, `replicated` is a lower bound: it includes the unreported copies that the other counts prove. |
| loses its counts together with a rack | Nobody can tell its unreported copies from the rack's unreported packets. They count as `entered_or_replicated`, which joins the left side of the sum, and is otherwise 0. |

### What it costs

- `simple_switch` parses an ingress clone anew, with the packet's first port. So if the parser goes by `ingress_port`, `instance_type` or a
  preserved field, an ingress clone of a resubmitted or recirculated packet is **parsed again**, in a pass of its own. That does not count
  towards `max_passes`. Any other packet spends that pass idle, so room is reserved for twice `max_passes` less one.
- A packet takes an **envelope** to its next pass, with the preserved fields that something reads. That of an egress clone also has a bit for
  each header, and what egress reads of headers that are not emitted. The envelope and the worst cut must fit the budget together.
- Where they do not, what an egress clone needs waits in a **stash** on the switch that made it, and the envelope has only a ticket of 44 bits.
  `plan` and `apply` then warn `clones_stashed`. The stash is a register, so all packets visit its owner, and all of egress must fit
  that switch. It holds 4,096 clones. One that is overtaken by so many, or whose owner crashes, is dropped and counted as `clone_lost`.
- If its clones still keep a program from fitting, and it has no session, they are left out: those from egress first, and then
  those from ingress. `plan` and `apply` then warn `clones_left_out`, with the line. With a session in its entries, written ones
  included, it is refused, and so is a write of a session that could do nothing. Each edit of the program tries its clones again.
  A version that is only split again, as for a drain, keeps the clones that it has.
