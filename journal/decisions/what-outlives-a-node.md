# What of a node's counts and queues outlives it

**The problem.** A node's counters, packet counts and queues for controllers had one copy, in its process. A crash took back counts that a tenant had read, and lost messages that a status had shown as waiting.

Only the chosen options were built. The others were judged by reading the code, and nothing was timed.

## Counters

| option | a process dies | a machine dies | cost |
|---|---|---|---|
| More frequent checkpoints | a reading can still fall | the same | commits all the time |
| Count in memory that the supervisor holds | nothing is lost, but readings are too low until the node is back | a reading falls | none for a packet |
| The leader remembers its highest answer | a reading falls if the leader dies too | the same | none |
| **Store before showing** (chosen) | no reading falls | no reading falls | a commit for each reading of risen cells |

The commit is made outside the caller's context. Otherwise a Read would count as a call that has committed, which is not cut off when its token ends.

## Queues

| question | chosen | rejected |
|---|---|---|
| Where is the log? | In memory that the supervisor holds. It is either current or absent. | On the disk. After a loss of power, or on an old disk, stale cursors would give packet-ins twice. |
| What is logged? | New messages, and cursors. | The leader's orders. A replay depends on stamps and ages that a saved queue lacks. |
| Who reopens a queue? | The leader, by storing it as it does any sealed queue. | The successor. It cannot know whether the messages have been counted as lost, or were stored, read and forgotten. |
| How long is a successor awaited? | 4 s. In one run on a busy machine, the queue was stored 0.4 s after the kill. | 10 s, which was tried first. The loss was then counted only after the copy had been rebuilt elsewhere, and later than the 5 s promised for counts. |

## What is not kept

- **Whatever dies with its machine.** A count or a message is made by a packet. For a second machine to have it, each packet would have to wait for that machine's receipt, as at a register.
- **Queues whose supervisor dies with the node**, or whose node is not back in time. They count as lost, as before.
- **Digests that had not reached the queue.** The rings are emptied every 10 ms. A digest in a ring may still await the standby's receipt, which only the dead process knew. So `count_gaps` still rises.

Unread counters, and the last packet counts, [have since been made to outlive a process](counts-outlive-their-process.md).
