# A machine that was given up, and returns

[One run](../runs/machines-given-up-and-lost.md) broke ten verdicts. The same seed at 8f231ce2, on cores of its own, broke six, and no edit hung in it.
So the hang was traced from the first run's store: etcd's log has every commit, and the state at 75 s was given to the planner again.

## Edits reached no port for 88 s

The guess had been a repair that was laid and voided at each step. It was the operator's word. That is a drain of twelve dead switches, and the planner first sought the harmless
ones among them, by halving: 26 jobs, and 5.6 s of processor time. A step that keeps requests waiting for 5 s is dropped, and the next gets twice as long. But the next step puts
its claims off and ends at once, which halved the allowance again. So the slow step never got more than 5 s, and no switch was claimed for anyone.

| change | by itself |
|---|---|
| The allowance falls only after a step that put no slow work off. | A drain whose rehearsal takes 7 s ends. Before, it did not while requests kept coming. |
| Switches that are said to be off, and that no routes cross, are claimed together with their leave to drop. | 1 job and 0.15 s, on the same state. |

## `no_path` for packets that had a path

A switch under maintenance was never waited for. But the word that a machine is off ends on its return, so its switches are silent like any others. Packets for them now wait and are swept,
and the sweeps slow down once a probe is answered. The word ends with the first node's report, not the supervisor's. The cost is that a dead machine's neighbours go on probing it.

## Packets counted twice

`check-written` showed 6,782 as `switch_failure`, of 3,543 that had entered. A fenced switch counted its buffered packets as it dropped their routes, and the leader had counted them from the balances.
A switch loses routes with packets in them only if the routes closed without it, so it now counts none. Reporting the balance of each removed generation would not have helped where the generation is forgotten already.

## Packets 103 s late

No sweep reaches a rack behind a cut. An age limit in every buffer would break the promise that packets outlast any time with no leader. To fence the rack like its switches would lose what it took in after the healing.
One more kind of sweep was built, only for such a rack, which dropped what was over 10 s old. It is in the commit "Keep edits going beside a given-up machine, and mend its return".
It worked in the simulator, and dropped nothing in the real run below, so it was taken out. My guess is that the rack heard of new routes first, and its packets entered them afresh. It was [mended later](#stale-packets).

## Counts that were 6 s behind and did not say so

Nothing was changed for this. The 13 packets were sent 1.3 to 3.1 s before their machine was killed. Those just before them took up to 3.9 s to arrive, on cores that three clusters shared.
So they were most likely still on their way, and died with the machine, 3.9 s before the last of those readings. The check takes a flight to last 1 s at most. The record cannot prove where they were.

## The same seed, with these changes

One run, on three cores that a test suite shared. **It does not pass:** eleven verdicts broke.

| | at 8f231ce2 | with the changes |
|---|---|---|
| `edits_reach_what_they_can`, `counts_keep_up` | held | held |
| tenants whose `no_path` was too high | 5, by 5 to 33 | 1, by 15 |
| lost after the return | 395 in 3.7 s | 339 in 3.5 s |
| longest wait after the return | 7.2 s | 15.1 s |
| latest packet | 105 s | 104 s |

`overestimates_have_a_cause` and `counts_are_shown` broke in both. Five broke only in the second: `flows_keep_order`, `writes_end`, and three about packets that were sent up to 5 s before the kill
(`changes_lose_nothing`, `errands_lose_nothing`, `primaries_hear_everything`). Starved cores would explain those five, which was not shown.

## A sweep needs evidence

The last false `no_path` came from sweeps. In the record, the lost packets were sent in the 0.8 s after the healing, and dropped while the machine's switches came back one by one.
120 simulated returns at random did not lose a later packet, since simulated probes answer at once. Two scenarios built by hand did:

- A silent leaf counted as awake while it lay behind a switch that answered probes. Once that switch was back in reach, and had yet to probe the leaf, the leaf counted as dead. One such step was enough for a sweep.
- A sweep was due 1.5 s after the last was *ordered*. If that one reached its node late, it found packets from after the healing, and no probe had time to answer.

A sweep now needs failed probes on every way, and comes 0.5 s or more after the node has confirmed the last. It still trusts that a probe which can be answered is so within that time.
To date each lost ping would end that trust, but takes 2.2 s for each sweep, and counts may be only 5 s behind. That was not built.

## Stale packets

The order to drop them has to come with the routes, since it loses any race against them. So a generation names the nodes that this leader has missed for 15 s, and those drop what is older than 14 s as it wakes.
The latest packet came after 14.8 s, and not 99 s. With no leader nothing expires, as before.

## Counts that were late, or not shown

| cause | change | by itself |
|---|---|---|
| After 3 s of withholding, one read was let through, and all the others waited another 3 s. | All reads pass for 0.5 s. | `counts_are_shown` holds. |
| Each edit made packets wait on other switches, and each switch began with the grace of 2.25 s that is meant for a short pause. | A deployment gets that grace once. | Drops were 3.3 s behind and not 4.9 s, in the simulator with an edit every 3 s. |

Edits were refused between the operator's word and the minute after which it counts: the rehearsal took the machine's switches for drained, and no longer for failed.

## A VNI that changed hands meanwhile

A deployment that was deleted and made again during the cut lost 52 packets, over 3.2 s after the healing, and its counts showed none of them. The guess was that its rack had kept them as strays, and barred them.
The simulator showed otherwise. The deleted deployment's superseded `Ingress` kept the port until new routes took it, and counted all that came as its own `no_path`, although the rack's first config had named the new user.

A config now settles whose a VNI is. The rack first reads what is in its sockets, which may be the last user's. Later packets are kept as the new user's strays, and enter with its routes.

Packets from between the healing and that config are still lost. To hand the old `Ingress`'s buffer over would save them, but a rack cannot tell when they were sent, and one tenant could get another's packets.

## What is left after a healing

In 120 simulated cuts of a pod, of 1.2 to 5 s and beside an edit, 13 lost packets that were sent after the healing, all within 0.3 s of it. The 1.5 s of the real runs did not show.
With no register, a host had run them under routes that were gone. In the one case with a register that was traced, an owner ran packets again as its links came back, and dropped them at its gate 0.1 s later.
Neither is mended.
