# What is left of the walks over everything

**Problem.** A step should cost what has changed. An earlier profile had named three walks over all deployments or switches. Among 600 unequal tenants, a sixth of
the leader's thread had gone to saving counts, and an eighth to following the writes.

**Method.** py-spy on `benchmarks.creep` with 600 small tenants, and with 240 on 5,000 switches. Its leader now follows the writes too, as the real one does.
And py-spy on a real leader, while 160 unequal tenants were first deployed on 352 switches and three cores.

| walk | share of the leader's samples before | now |
|---|---|---|
| Any report made the writer follow every deployment that was changing. | 10%, real | It follows those whose generations have moved on, and all after a mishap. |
| Each of those looked through all unusual generations for a closed one. | 2%, real | An index of the closed ones. |
| In a long step, counts that had not moved were compared again in every round, since only a save reset the timer. | 2%, real. It grows with nodes, tenants and the length of steps. | Once a second. An equal tally is not stored again. |
| The room beside a loading switch was found from all releases. | 8%, 600 tenants | From the releases on that switch. |
| The choice of stale switches counted all generations' routes, and looked at every switch with a segment. | about 15%, 5,000 switches | Indexes. |
| The gate's stages were summed from a table that swung between drafts. One derived table served two sources in turn. | 2%, and in the placers | From the releases on the placement's switches. Two tables. |

| ms for each edit, before and after | leader | placers |
|---|---|---|
| 5,000 switches, two edits a second | 123, 94 | 147, 112 |
| 600 tenants, five a second, two pairs of runs | 89, 90; 79, 75 | 71, 60; 66, 50 |
| 600 tenants, fifteen a second | 79, 73 | 80, 57 |

These ran on one core of a busy machine, and differ by a tenth from run to run. The model sends no packet, so it shows nothing of the counts. The real cluster was not run again.

**The guess that walks were much of the cost was wrong.** Without them the profile is flat: no function has more than a twentieth. What filled the real leader was the number of
generations, since each wave of first versions sent the earlier ones on detours. Its three waves of 60 took 30, 155 and 100 s.

**Left.** A draft copies each table, and `containing_faults` snapshots those that have changed: 6 to 8% together. An undo log would keep old generations alive,
and dropping the whole step on a fault would let one deployment's bug delay all others.
