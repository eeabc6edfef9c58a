# Choosing hosts

> **Superseded in part.** Copies now also [keep clear of any one machine](outlasting-a-machine.md).

**The problem.** Naive placement of Kestrel takes 17.5 hops by traffic, and the target is 14. It must take about
100 ms a deployment, work on any graph, and leave switches that an edit can take without detouring anybody.

**The design.** A dynamic programme over all switches, in numpy, knows only totals of free room. The chain is then
walked forwards, and really packed at each step. Everything else is a price on a switch, in hops.

`benchmarks/control/placement.py --mbps 400`, one seed, on a shared machine:

| | hops | switches with tables | |
|---|---|---|---|
| no price on hubs or idle switches | 10.42 | 566 | |
| spares in any domain | 10.05 | 539 | 23 lasting nodes against 28 |
| **all prices** | 9.75 | 542 | about 20 ms a deployment |
| then 300 edits, crossings free | 10.90 | 576 | 1.5 others detoured by an edit |
| **then 300 edits, crossings priced** | 11.44 | 655 | 0.1 others detoured |

So edits buy quiet with hops, which creep up. [Later](what-creeps.md), copies came to move back in the background.

**Wrong guesses.**

- *Adjacent hosts are always best.* The first version (3519179) refused the busiest tenant of `kestrel-hot`. It
  sends 970 Mbit/s over links of 400, and two neighbours in a Clos have one short path, the next being three hops.
  The first lanes took every short link, and the last broke `max_hops`. Now such traffic gets chains of copies side
  by side, which meet only at a register's owner (30be010). A chain with registers in *every* segment can still
  be refused this way.
- *Working the programme out again after each choice matters*, since it believes it can use a switch twice. It gave
  9.75 hops against 9.77. It now runs only where the hop limit binds.
- *A blend of mean and worst distance is good enough for a tight hop limit.* On 4,000 small random graphs, with
  `max_hops` set to the brute-force optimum, it wrongly refused 71. Fixing the first host's distances to the
  senders makes the longest route exact, and 20 are refused; with the point above, 11. These are never marked proven.
- *A copy that evicts is safe if another copy is left.* The simulator found two late copies waiting for each
  other: a switch is out while it is loaded, and I had counted only what it holds before and after (3430983). The
  rules now hold for any order of loading, at a price. On six switches with no free block, each shared by two
  segments, 2 of 100 edits were refused. With one segment to a switch, none.
- *Those refusals are all the price of the rules.* A brute force showed otherwise: of 12 refusals in 200 such
  edits, 3 had a placement that keeps them. With no free block there is one just where the hosts of the changed
  segments can be coloured early and late, and choosing a copy at a time can miss the colouring. It is now the last
  resort (`hosts/turns.py`): 6 refusals in 600 edits, each with an odd ring of hosts. Those could be served by a
  rollout that loads switches in one given order, which ours does not do, so they are never marked proven.

Failed attempts to pack into a shared switch were the largest cost in a profile at 5,000 switches. After one miss,
switches as full as that one now wait till last.

## Details that placement.md leaves out

These hold as of 0.7.0.

### Placement

| function | what it answers |
|---|---|
| `first_limits`, `next_limits` | How large may the compiler make the segments? |
| `place` | Which copies go where, and what are the primary paths? Or why not? |
| `make_room` | Which other deployments must move, so that this one fits? |
| `route` | Given the copies and nodes that are usable now, what are the route entries, with their backups? |
| `gate` | Does this placement fit the state as it is now? |

### Hosts

A program is first split for the largest model of switch that is plentiful. Rare, large switches then stay free for what needs them, and a deployment can move later without adding a byte.
If that split cannot be placed, the reason picks the next: smaller segments for a lack of room, and fewer for too many hops or bytes.

Every switch has a price, in hops, so that it can be weighed against a longer route. The price rises with the deployments that its reprogramming would disturb, and with the time that the edit would wait.
A dynamic programme finds the cheapest chain in some milliseconds. Traffic too large for one link gets several chains side by side, so a segment may have more copies than `copies`.

Where that finds nothing, a **thorough search** follows, for one to four seconds. It chooses hosts and paths together, by branch and bound over a linear programme. Its effort is counted
and not timed, so a busy machine gets the same answer.
