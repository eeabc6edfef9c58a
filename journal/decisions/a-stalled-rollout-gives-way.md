# A stalled rollout gives way

**Problem.** A rehearsal proves that all acknowledged rollouts finish, unless something fails. No seed of the simulator had shown two that block each other, since its faults heal or its fabrics have room.
[Built by hand](../bugs/planner/rollouts-held-each-others-room.md), the first try did.

| option | outcome |
|---|---|
| The younger version is withdrawn | It is acknowledged. |
| It loses its placement until the other has finished | Not built. Every reader of a placement, and the store, would need that state. If its room were taken meanwhile, it would not finish even after the healing. |
| It is placed again as if every failure had healed, in the save that gives the other its room | Chosen. No state is new, and both placements pass the gate and a rehearsal. |
| It lends its links to a detour | Chosen too, where links are lacking only for one reprogramming. The rollouts that wait for that switch already lent theirs. |

The one that gives way is the youngest whose own move has failed, so a younger rollout can go first. Up to four are tried alone, and then all together.
Only a release that cannot run at all takes room. One that lacks only a spare would make the other depend on more dead switches, for little.

**What failed.** The victim at first found no room on its own dead switch: its old target counted as an only copy there, which pins the switch.
In random scenarios, a rollout that waited for a cut-off register took another's room again and again. A flip now takes room only if it lacks room.

**What it cannot do.** The victim needs room while the other still holds what serves. So [one case stays open](../bugs/planner/a-stalled-rollout-keeps-a-rebuild-waiting.md).
No link is lent while switches are drained for maintenance.

## Details that placement.md leaves out

These hold as of 0.7.0.

### Giving way

After a failure, several rollouts may each have reserved the room that another needs. One that has no traffic yet then gives up its room, and is placed again as if every failure had healed.
It moves into the room that the other leaves, or waits for the failed switches (`rollout/background/deadlocks.py`).
