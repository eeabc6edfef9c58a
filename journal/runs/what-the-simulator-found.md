# What the simulator found

## The problem

The planner's first version passed `check_live.py` on `small` the first time it ran, drains and a blackout
included. That says little: the check injects one fault at a time, into a fabric with room to spare.
`tests/simulator` runs the real planner, placement, gate, ledger and node state machines on fabrics of 8 to
12 switches that are nearly full, with a fault every second or so. Of its first 200 seeds, **26 failed**.
None of the failures mixed a packet or lost a deployment. All broke the fifth promise, or never finished.

## The faults, in the order found

The seeds are those of the time. A seed replays exactly on one commit, and not across commits.

| seeds | what happened | the fix |
|---|---|---|
| 4, 14 | A first version went live while both switches of its rack were being reprogrammed for someone else. Claims protected only versions that already served. | A release takes over only if it strands nothing that the serving one does not. The same `harm` function now judges claims and flips. |
| 32, 102 | The same, with the rack under maintenance. I had allowed this on purpose, thinking part of a service better than none. It drops packets of a version reported live. | A first version waits too, and says for what. |
| 39, 79 | Registers restarted from zero and nobody was told. The owner was alive but cut off, so the next generation had no hand-over, and no node saw anything incomplete. | At each commit, a register whose owner neither stays nor hands over is reported. A flip whose hand-over has no route waits. |
| 27, 703 | Lost packets went uncounted. An endpoint out of reach was told to drop the old generation before its last counts were heard. | A closed generation stays on its endpoints until they report it closed. |
| 1273 | A standby took over and said so, but was reprogrammed before the generation closed, which is when I read such reports. | They are booked when they are seen. |
| 1463 | A paused standby woke and ran old packets, out of the leader's sight. | A holder that cannot be heard is assumed to have run, if its owner was cut off. |
| 370, 886 | Deadlock when replacing copies in turn: segment 0 early on A and late on B, segment 1 the other way round. After the flip each switch ran a last copy. | The gate demands an order in which the late copies can be loaded. |

The last three rows were 4 seeds in 1,500. That is why the long run has 20,000.

## One check was relaxed

It demanded that every lost packet be counted against its tenant. An endpoint that has been out of reach can
come back to find its ports withdrawn until they are laid again, and then it cannot know whose VNI it sees.
It counts those packets as `unknown_vni`. The check now demands that packets which entered are counted
against their tenant, and that all the others appear in that count.

A second reading found that this was a concession, and that the check had been right. The endpoint's links may
be sound all along, so a path was left, and the drops begin while it is still out of reach. It happened in 3 of
120 seeds with node faults, to 2 to 14 packets. So the planner was fixed: it no longer replaces routes
with worse ones unless the nodes themselves report that packets have nowhere to go. In every seed, nodes now go
unheard for up to 4 s, and that alone must lose nothing. The excuse remains for a real failure on top of it, which
[promises.md](../../docs/reference/promises.md) lists as a shortfall.

A third reading narrowed two excuses, and 1,000 seeds passed as before. `unknown_vni` had covered packets sent
at any time to an endpoint that was ever silent, even those already excused for dying with it. It now covers only
what an endpoint took in after it had been killed or taken for dead. And a false report of lost register writes
had been let pass for every tenant once any node was silent for a second. Now a leader must have taken one of
that tenant's own holders for dead. That gives such a report in 8 of the 250 seeds without node faults.

Since then an endpoint that is left out counts its drops against the tenant, so `unknown_vni` excuses only a port that
the endpoint had never been given.

## What the stricter checks found

With those excuses narrowed, and counts saved as late as the real leader saves them, 3 of 20,000 seeds failed.

| seed | what happened | now |
|---|---|---|
| 18684 | No node failed, and register writes were lost. Reprogrammings had divided a small fabric, and the owner was moved to the other part with no route for its hand-over. The loose waiver had let such cases pass. | Without a real failure, routes with such a hand-over are not installed. |
| 3878 | A release flipped with one copy of each of two segments, each on the switch that the other still had to be loaded on. Neither could ever leave. | The flip waits for those copies. |
| 11855 | One packet went uncounted. | [counting-what-nobody-saw.md](../decisions/counting-what-nobody-saw.md) |

## What it does not cover

Sockets, clocks, P4Runtime, the election and the store are stand-ins here. They are tested with real
processes in `tests/control/domain`, `tests/store` and `tests/cluster`, and from outside.
