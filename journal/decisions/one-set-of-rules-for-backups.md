# One set of rules for what planned work may take

## The problem

Two families of bugs in 0.7.0 had one root. Accepted edits, drains and changes waited for good with no failure, since the rehearsal and the planner each had their own rules for copies and backups.
And with the default `copies: 2`, one failure stopped flows during planned work although the fabric had room: a ride left no further way, an edit went in place beside idle switches, and a drain took a bystander's last spare.

The rules are now in `place/redundancy.py`. `rollout/view/backups.py` applies them to what serves.

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| What do the rules look at? | The copies and the fabric's graph: what is in reach, and which switches are cuts. | The routes that a search has found, as the planner did. A rehearsal routes without backups and searches apart, so the two could still disagree. **The price:** where route entries run out, a detour may lack a backup that the graph has, even with `min_copies: 2`. Health then says so. |
| Who is checked against `min_copies`? | Every deployment that sets it. | Those whose routes cross the switch. A dry run has no routes for what it has moved, and granted two drains in 88 seeds that were then blocked. |
| Rides | None. Every deployment detours first. | Rides that keep a further backup were not built: edits did not slow by half. Rides with registers had five known bugs. The lost design is in commit 6d2dee0b: `rollout/draining/{boarding,register_outages}.py`. |
| How does a placement keep backups? | A quick search without the switches that hold last backups, then without only those that hold last copies, and then the old search. | A price on those switches, which was not built. It would have to outweigh 280 hops of other prices, and the search learns from a full link in steps of 3. |
| Spares that load after the flip, to save a wave | Deleted (`place/search/one_wave.py` in the same commit). | They left one copy with room for two. |
| A wave | A switch waits for another's return, if together they would leave one of a set of alternatives. | Testing each wave on the graph. It would take a search for cuts for each switch of a wave. |
| A drain of a full fabric | Cornered segments still get room first. The spares follow before the grant. | [Going ahead of the spares](drains-ahead-of-spares.md): 2.0 s against 7.8 s, but 52 segments on one copy against 5. |
| Moves to shorter routes | They take no last copy, and may take one of a rack's two switches. | Keeping off those too was built. On a Clos of two planes no route was ever shortened again, and the pool was never refilled. |
| Compaction, and first versions on a crowded fabric | As before, so they still cost a neighbour its spare for one outage. | Without them no switch stays idle, and drains then leave one copy for hours and not for a second. This is reasoned, and not measured. |
| A ride that 0.7.0 left in the store | It is followed until fresh routes replace it, which is at once. | Dropping it in the migration. Its switch has left the generation and cannot hear of a commit, so the upgrade would look like a failure. The nodes' half therefore stays too. |

## The cost

The real leader and compiler on nodes that only obey, once each, on one core of a shared machine. The counts repeat well, and the times do not.
The commands are `benchmarks.creep.scale --edits 30 --burst 0 --seed 5`, and `benchmarks.control.fullness --edits 40` at seed 31.

| | 0.7.0 | now |
|---|---|---|
| **1,200 switches, 60 tenants:** an edit's median; generations | 1.09 s; 1.0 | 1.09 s; 1.1 |
| a drain of 80: granted after; generations before the grant and after it | 2.45 s; 40 and 16 | 2.24 s; 56 and 0 |
| **`full-shared`, 304 switches at 85%:** 128 first versions | 9.4 s | 10.6 s |
| edits of tables: median, p90, worst | 1.88, 2.00, 2.20 s | 1.94, 2.22, 2.93 s |
| generations for each edit | 2.3 | 8.7 |
| idle switches after the edits; hops | 10; 10.6 | 1; 11.0 |
| a drain of 20: granted after; generations; segments left on one copy | 2.0 s; 21; 52 | 7.8 s; 327; 5 |
| **`full-small`, 40 switches at 80%:** edits of tables: median, p90, worst | 2.19, 4.11, 4.62 s | 2.40, 4.57, 6.02 s |
| generations for each edit; hops | 6.0; 7.1 | 12.6; 8.3 |

Edits now use up the idle switches of a full fabric, and go in place once they have.

## The oracle

`python -m tests.simulator --room` lets nothing fail, asks one thing at a time straight after its dry run, and requires that it ends as foretold and leaves the copies that were asked for.
On 0.7.0 it failed 6 of 18 seeds: four drains of links that never ended, and two that took a copy within `min_copies`.
On the first version of these rules it failed 5 of 45, and then 3 of 83: see [the dry runs](../bugs/planner/dry-runs-of-drains-were-wrong-in-four-more-ways.md).
One of them showed that a copy can be lost with the only switch that it hangs on, which now counts as its host.
