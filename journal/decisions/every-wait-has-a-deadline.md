# Every wait has a deadline

**Problem.** A drain, a change of the fabric, a move or an upgrade was `blocked` only if some code had foreseen its obstacle and stored a reason. Testers kept finding obstacles that none had:
a stopped cluster, a silent keeper, short terms, a silent machine.

| option | outcome |
|---|---|
| A reason for each obstacle | That was the design, and each new obstacle hung. |
| The planner stores a verdict at the deadline | Not built. It needs a step to end, and with short terms or a stalled worker none does. |
| The operation is cancelled at its deadline | Not built. Most such waits do end, and a half-made change cannot always be undone. |
| The status derives the verdict from a stored start | Chosen: `operations/deadlines.py`. It needs no step, and changes nothing that the planner does. |

A drain counts from its request. A change, a move and an upgrade may rightly take an hour, so they count from when the words of their wait last changed. Those words name or count what is left.
A wait that alternates between two wordings for ever would get no verdict. None is known.

The simulator does not accept `overdue` as an answer once its faults have ended. Otherwise the deadline would hide every hang from it.

## Rollouts that hold each other's room

The plan was a victim: the youngest rollout gives up its room and is placed again. It was [built only later](a-stalled-rollout-gives-way.md), since none of the stuck seeds had two unfinished rollouts. In two, the room was held by
[routes that had no reservation](../bugs/planner/an-edit-waits-for-a-detour-that-never-fits.md), and those now give way. General 8211422 is [the spare that never loads](../bugs/planner/a-spare-copy-never-loads-on-tight-links.md):
its version is live, and no switch has room for that copy. `--interruptions` 8100078 comes to rest at 25fefe84, and `--refits` 249 at 2dc202ff, both with no change.

`--registers` 9100044 still fails, and is no hang. With no leader, its packets pass three registers on backups over slow links, and take 0.5 to 2.6 s. That stayed level for eight more seconds, and none was left behind.
They took up to 1.6 s before the pause, and the check allows 1.5 s. The check was left as it is.
Seeds 31000059 and 31000619 are alike: cuts leave a program with several passes one slow link. With the fault still in place and no timer running, the late packets of the three arrive after 5, 24 and 84 more turns of the links.

## What only gets an answer

| wait | why it stays |
|---|---|
| A deep queue for a link | The queue must be served or dropped. A drain behind it is `overdue`, and then `ready`. |
| An edit behind a move for shorter routes, or on slow switches | Each ends after one reprogramming, and the status names the switches. Only speed is at stake. |
| A planned stop behind a queue | To end it sooner would drop packets that have a path. |
| An edit under leaders that each last for less than its work | To store splits would help only until a term is shorter than one split. The client gets 503, and nothing is applied in part. |

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

- An edit overtakes its predecessor, unless the deployment has waited for half a reprogramming and that flip is under 2 s away. An undo always does.
  A drain never waits for a flip that is obstructed, or for edits that keep overtaking each other: the version that serves then moves first.
  A drain waits for a move for about 30 s from its request, whoever leads. It then goes ahead if each segment keeps its `min_copies`. [On a full fabric](../../docs/operating/capacity.md#a-drain-of-a-full-fabric) it waits for no spare.
  The 30 s are for outages of 1 s at most, and grow by 3 s for each further second of the fabric's longest `reprogram_ms`. So do an edit's waits for room.
  A switch whose detour lacks room waits up to 10 s for other detours to end, whoever leads. A drain's time runs out after both waits: 40 s and four reprogrammings, and at least 10 s more for eight or more switches.
  Every switch that is not drained is then `blocked`, even for a reason that may pass. That time begins again if the request gets more switches or links, or `allow_drops` changes.
  A blocked drain is still tried whenever something changes, and otherwise every 30 s.
  To withdraw `allow_drops` while flows are being dropped takes back what was granted under it. Those switches return to service, and are drained again if that does no harm.
  One that is powered off is `blocked` until it is back.
