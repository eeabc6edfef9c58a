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

## The rules in detail

### Single failures

A **risk group** is what one failure takes out: a switch, a domain, or a machine with all its switches and racks. The machines are
those of the cluster file, so `tasuki place` knows only switches and domains. A machine or a domain that has every switch is no
risk group, since nothing could outlast it. With `copies` above 1, each part of a deployment is kept clear of any one group:

| part | where it goes |
|---|---|
| a spare copy | On another machine and in another domain than the segment's other copies, whatever that costs in hops. Only if that finds no placement, or if others must be moved to make room, may they share one. |
| a standby | The copy that shares the least with the owner. |
| an **arbiter** | A third switch with free SRAM for the cells, on the witness's route from owner to standby. No group should hold it together with a holder, or lie on both that route and the route of the writes. Each holder's half of the route avoids the other holder's groups. |
| a bypass | Round the neighbour's machine, or else its domain, or else the neighbour alone. Where route entries are scarce, only round the neighbour. |

Where no second route exists, the witness's route shares switches with the first, or goes out to a neighbour and back.
An arbiter's cells are charged against what its pipeline leaves free. The switch checks that, and `tasuki switches` shows it. If no third switch has the SRAM, or the way to it
lacks route entries, the register has no arbiter, and `single_failure` names both holders. It gets one once SRAM comes free.

Where the fabric does not allow all this, the deployment is accepted, and the warning `single_failure` names each group that would stop it:

```
Flows of counter would stop if any one of these failed: domain pod1, machine b.
```

It is in `tasuki plan`, in the acknowledgement, and in the status, where it follows drains and failures. A group is named if its loss would leave
a pair of ports in `demand` with no backup although both racks outlast it, or would keep both holders of a register from going on. On two machines one of
them is always such a group for a register, since it has two of the three voters. A switch on a third machine mends that, if it has SRAM for the cells.
The gate checks that no group with all of a segment's copies, or with all ways between its voters, goes unnamed.

Copies that had to share a group move apart, by an ordinary rollout, once a switch returns, a deployment is deleted, or the fabric changes.
A link between two machines counts as five hops when hosts are chosen, unless `max_hops` would be exceeded. Of equally short paths, the one with the fewest changes of machine is taken. A copy costs up to two hops more on a machine that forwards more than its share of the declared traffic.
So a chain mostly runs on the machine of one of its racks.

Each link keeps room for the most that the failure of one switch, domain or machine would shift onto it, in packets and in registers' writes.

### Make before break

With `copies` above 1, the routes that avoid a switch give each register a new standby, and the old one keeps its cells until the new one has them.
Where no other copy of the segment is usable, a **cells-only standby** takes its place. That is any switch with enough free SRAM. It keeps the cells, gives
receipts and votes, but runs no packets. So it needs no reprogramming, and an edit, a drain, garbage collection or an upgrade never has to wait for one.

- If the owner then fails, no write is lost, but flows wait until a leader has handed the cells to a copy.
- It is also preferred to a copy that shares the owner's machine or domain, if it does not share them itself.
- Its cells are charged against what the switch's pipeline leaves free. A switch with no stages cannot serve. Its writes take only what all other loads leave of a link.
- A wave is held back or divided if it would take the last switch that could keep the cells, or leave both holders on one machine or domain.
- If no switch outside the owner's machine and domain can keep the cells, one of the deployment's racks does, if that is safer. If those all share a machine, so may any rack of another machine. There is then no arbiter, and the status's `single_failure` names the owner, that rack and the way to it.
- If no second node can keep them, the register gets no owner. Its flows are stranded until one can, and `single_failure` says so.

A placement reserves the route entries by which its flip hands registers over, and at least one more on each holder, for when a drain replaces the other.
