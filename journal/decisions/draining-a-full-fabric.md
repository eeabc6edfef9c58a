# Draining and editing a fabric that is 80% full

## The problem

[Carving](carving-to-the-scraps.md) had been measured only in simulation. [On a real cluster](../runs/full-fabrics.md) first versions and the Clos's edits met their
targets, but every drain at 80% took 31 to 40 s. At 70% it took 5 s.

Timelines from `benchmarks.control.fullness` showed why. All moves but one or two had ended after 7 s. The last had looked for room before the others had freed any,
and was by then in the general search for room, which takes 10 s a try and moves one deployment after another. The drain gave it up after 40 s.

Not every copy can move. Repeated tables turn 80% into 84 to 87%, and a drain of a fifteenth into 90 to 93% of what is left. That is about the most that ever packed.

All figures below are simulated, in single runs of 50 edits. Runs of the same code differ by a factor of two in their worst edit.

## Drains

| option | outcome |
|---|---|
| Keep more switches idle in the background. | Not built. Under steady edits, compaction already fails to keep 8% idle: 3% are after 300 edits. |
| Let a move add a byte. | Not built. It would lower a tenant's MTU unasked. |
| **Try again once others have moved, and compact on demand.** | Its gain on workloads was not measured apart from the next. |
| **After 6 s, go ahead if every segment has another copy.** | With the row above: 44 s to 8.7 s on `full-mixed`, and 41 s to 7.1 s on `full-clos` after 300 edits. |

The cost is redundancy. When the drain ended, 0 to 1 of 70 deployments on the Clos had a segment on one copy, and 0 to 4 of about 20 on the WAN and the mixed fabric.
Before, that was 0 to 5 and 0 to 2, but half a minute later. The general search goes on meanwhile, and now works for a deployment that is stuck.

A drain's patience was also kept in the leader's memory, so it began again with each leader. It now counts from the stored request.

## Edits

The time from acknowledgement until live, for 31 edits of tables on `full-wan`:

| | mean | over 2.6 s |
|---|---|---|
| before, two runs | 2.4, 2.8 s | 9, 11 |
| the oldest rollout's switches are claimed first | 2.5 s | 9 |
| **and spares that would need a second wave load after the flip**, five runs | 2.1 to 2.4 s | 5 to 7 |

The order alone gains nothing that can be measured. It stays, since the order of names could starve a rollout. On `full-mixed` neither changed the mean.

| other changes | what they gained |
|---|---|
| An edit of entries takes over the stages of the version that it replaces. | It ended the 503 of one feasible edit in 50. A neighbour that replaced its copies in turns was charged twice, and the gate saw an overfull switch. |
| Pieces of a loaded version drop their needless repeats. Optional carving may add a tenth to a segment's memory at most. | One run had crept to 95% of SRAM. With the first alone one reached 91%, and with both three runs stayed where they began. |
| An edit that waits for room is placed again every 0.75 s. | Its planned room had been taken, and it waited 10 s for a rest that never came. The longest such wait in the next run was 2.2 s. |
| Empty switches of a small model count as scraps. | Worst edits of two mixed workloads went from 6.4 and 9.1 s to 4.7 and 11.9 s, which is noise. Their worst bytes fell by one each. |
| `tasuki place` packs tightly as soon as it sees that the fabric will fill. | Worst bytes 10 to 5, and 8 to 6. The earlier runs had busier cores. |

I guessed that an edit need not be carved if it frees as many switches as it takes. On `full-mixed` that used up the large switches, and it was taken out again.

## What is still open

- An edit of tables costs about 35 generations of others' routes, since every switch is crossed. A third each are for hosts, for paths and for backups. No cheap way to spare them was found.
- On 80 switches none stays idle, and an edit that swells is cut into many pieces, which take two or three waves.
