# What to do while a machine is away, and when it returns

**The problem.** While an eighth of `kestrel` rebooted or was cut off, edits took far over 5 s, and flows returned many seconds after the cut had ended. [The runs](../runs/a-machine-that-is-away.md) have the numbers. Both targets are still missed.

**The finding.** The control plane treated one event, a machine that goes or comes, as hundreds, and the work for those stood in the way of the little that mattered.

| chosen | what it does | cost |
|---|---|---|
| [One offer at a time](../bugs/buffering/a-returning-machine-met-a-storm-of-offers.md) | A wholly silent machine is probed through one node. | If only its nodes' own controllers cannot reach it, a handover begins later. |
| One routing at a return | A half-back machine gets no routes until its nodes stop returning for 1 s, and at most for 5 s. | A rack beside a node that never returns waits that second. |
| [Edits before rebuilds](../bugs/planner/an-edit-waited-for-the-rebuild-of-what-it-replaced.md) | An edit that is on its way flips first. | That tenant's backup returns up to 5 s later. |
| Early routes beside a silent rack | The edit's routes are installed during its outage, as they are with no fault. | None seen. |
| [Narrow steps](../bugs/leader-stalls/every-step-was-wide-while-a-machine-was-away.md) | Buffered packets no longer make each step look at every tenant. | While a slow leader rests, a dead link wakes only its own deployments. |
| [Keepalives](../bugs/buffering/a-half-open-session-voided-the-first-routes.md) | An idle session ends behind a cut, as a busy one does. | A probe every 2 s on each idle session between machines. |

## What was guessed, and what was found

| guess | finding |
|---|---|
| TCP's back-off delays the return. | Not the control sessions': they dial afresh four times a second, and were slow for lack of cores. |
| Rebuilds should be placed together. | Little to gain here: 30 rebuilds made at most 5 detours, and loaded each switch once. Not built. |
| A rebooting machine should get its own copies back. | Not built. Rebuilds begin after 8 s and end at 14 to 20 s, before a reboot's nodes are back. To wait would leave tenants longer without a backup. The rebuilt chains cross machines 1.62 times where they crossed 1.59, and take 8.21 hops where they took 7.85. The returned machine's share falls from 13% to 6%, until the moves that shorten routes bring copies back. |
| The rebuilt chains overload the largest tenant, whose packets are then shed. | Not reproduced. Millions were shed only beside a machine that had 17 to 31% of its time stolen, and at most 19,134 otherwise, before the changes too. |
| `TCP_USER_TIMEOUT` would end dead sessions. | Rejected: it also ends a session with a starved neighbour whose window is full. |
| Every deployment can wait for a half-back machine. | The first version delayed an edit during a reboot. Edits, and deployments that a failure has hit, no longer wait. |

## What stands in the way

- **Flows in 2 s.** A return is four steps in a row, of 0.5 to 1.7 s each: reconnecting, routing, installing and releasing. Reconnecting 260 nodes takes about 6 s of processor time. Pages that nodes share and must then copy may add to that, which was not confirmed.
  The middle two would vanish if the old routes stayed dormant and were bound to the new sessions. That changes the nodes' protocol and the argument for packet order, and was not built.
- **Edits in 5 s.** An edit that the fault catches has spent 3 to 4 s before its outage of 1 s can begin. After that it queues on a thread that is 85 to 95% busy, with no part above two fifths. With two machines away, edits take 14 s.

## Checks

The simulator passed 60 fresh seeds each of its silence, plain, paths, lasting and registers kinds, and 16 each of the first three after the last change. `--order` 961016 (port order) and `--interruptions` 961019 (stuck) failed. Both also fail on 6d7eec02, without these changes, and were not traced here.

One expected failure, `test_packets_with_no_path_are_shown_even_while_they_change_buffers`, began to pass by luck, with its bug still there. It now sends only packets that have no path, and also requires that the shown count never falls.
