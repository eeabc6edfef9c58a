# Outlasting a machine

## The problem

On three machines that shared twelve domains, one machine had both holders of 2 counting deployments in 12. When it died they carried
nothing, even between the two machines that lived. The placer knew domains, but only as a price of 1.5 hops, and did not know machines
at all. A bypass avoided one switch. Terms add a third voter, whose place decides which failures a register outlasts.

## One idea for three kinds of failure

A switch, a domain and a machine are all a set of nodes that fails together: a risk group. They need not nest, since a change of the fabric
can rename a domain and leave its switches where they run. The machines are a field of the planner's fabric. They are not stored, because a
backup may be restored onto other machines. They are not part of a fabric's equality either: at first they were, and a change that added a
node then never compared equal to the fabric that was asked for.

## Copies and bypasses

All 60 programs of `kestrel`, placed one after another, with `cluster init`'s share of domains to machines. One run each, on shared cores, so
the times say only that nothing doubled. "Exposed" counts deployments with a `single_failure` warning.

| copies | bypasses | exposed: no machines, 3, 8 | route entries, 8 machines | mean hops, 3 machines |
|---|---|---|---|---|
| a small price for the same domain | round one switch | 35, 36, 41 | 8,672 | 11.00 |
| apart wherever that fits | round one switch | 35, 40, 38 | 8,877 | 10.93 |
| a small price for the same domain | round the widest group | 0, 17, 4 | 9,771 | 10.94 |
| **apart wherever that fits** | **round the widest group** | **0, 0, 0** | 9,430 | 11.24 |

The first row is stricter than 0.3.0 was, whose way to a standby avoided a domain if that cost no hop. Against 0.3.0 itself, with no machines,
placing took 2.60 s instead of 2.58 s, routing 0.67 s instead of 0.55 s, and entries rose from 9,280 to 10,000. `tasuki place` still placed all 60, with at most 4 bytes
added and 10.9 hops.

I had guessed that the copies were the whole problem. The bypasses mattered more: an aggregation switch reaches only one plane of spines, so the
way round one spine was always another spine of the same plane.

- **Apart is a first attempt, not a rule.** If it finds nothing, the old quick search runs unchanged, and then the thorough one. A rule would refuse what fitted before.
- **One wide bypass, not a narrow one with a second backup where it enters the group.** That was not built. It would leave a single switch's detour as short as before,
  but a silent domain would take two fence times to get round, and every hop would need more entries.
- **Loads are still sized for one switch.** Sizing them for a machine would reserve a third of a three-machine fabric.

## The arbiter

A register goes on if the route of the writes is whole, or if either holder has its half of the witness's route. So each group on the route of the writes gives one
wish: a set of nodes that one half must keep off. The router first tries the cheap guess, a second short route with each of its relays as the arbiter.
If that has any flaw, it grants the wishes one by one, by breadth-first search, while some switch is still in reach of both holders.

Choosing the witness after the writes was not enough. On three machines the writes must not cross the third, which the arbiter needs. On two, they took the only
way out of the owner's domain. So the writes are also tried round each third group that they cross.

## Naming what is left

The warning comes from walking the finished graph with each group dead, so it describes the entries that are installed, and not the intention. A test holds it against
a second walk, on random graphs with random domains and machines. The status uses the present routes, except while a switch is only being reprogrammed: then the warning
came and went within seconds of every first version.

A deployment with such a warning is placed again once for each change of what hinders it, and moves only if fewer failures would then stop it. Both placements are
judged by the same router, so two cannot each look better than the other.
