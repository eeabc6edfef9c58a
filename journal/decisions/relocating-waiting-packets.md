# Relocating waiting packets off a draining switch

**Problem.** Since packets wait 14 s for a silent node, the switch that buffers them could not empty for as long. [Another tenant's edits took 21 to 30 s](../bugs/buffering/waiting-packets-hold-up-others-edits.md).

Only the last option was built. The others were rejected by argument.

| option | why not |
|---|---|
| Sweep a draining switch at once | An edit would drop young packets. |
| Keep the buffer through the reprogramming | A switch is touched only once it is empty, and one that is powered off keeps nothing. |
| Place edits elsewhere | There may be no other room, and it does nothing for a drain. |
| Move the packets, and let their 14 s begin again | Edits that drain a rack's two leaves in turn would keep them for ever. |
| Move them, and date them by the generation that resumed them | That dates only the youngest. The oldest could wait 28 s, where 20 s are promised. |
| **Move them behind a message with their age** | Chosen. |

The age is sent as a duration, so no two clocks are compared. Each pick-up has entries of its own, or two lots' ages would mix. The leader sweeps their new place at once, where it would
wait 10 s. A packet that is already stale is dropped as it comes to await a rack.

A rack's port waits for its relocated packets, which now come from further away. If their source falls silent, the next switch sends `flush`, so the port goes on after 2 s with no leader.
