# A pulse for a starved leader

**Problem.** At 1% of a core, 3.5 s of silence are 35 ms of work. No [slicing](the-reconciler-works-in-time-slices.md) bounds a turn of the event loop so tightly.

| option | verdict |
|---|---|
| Cut the remaining walks over all deployments | It only moves the limit. Dozens of requests in one turn take as long. |
| A heartbeat from a thread, always | A leader that hangs would keep its term. |
| Followers ask the leader's process probe | A machine with no nodes has none, and a spinning process looks like a starved one. |
| A thread writes a pulse while the loop's processor time rises, and is under 1 s since the last heartbeat | Chosen, and the only one built. |

Pulses begin after 1.25 s of silence. A loop that spins on a whole core has used its second by then, and a blocked one uses none, so both are replaced as soon as before.
The pulse has a key of its own, so the fence's chain of writes is untouched, and safety does not depend on it.

**Cost.** A starved leader stays although another orchestrator may have a whole core. One that hangs while starved stays until it has had its second, and 60 s at most.
A long call in C, such as a collection of garbage, stops the thread too.

The thread has since given way to [a process](../bugs/leader-stalls/a-busy-leader-was-deposed.md), which also vouches for a leader that is busy.
