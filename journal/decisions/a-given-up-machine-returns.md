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
It worked in the simulator, and dropped nothing in the real run below, so it was taken out. My guess is that the rack heard of new routes first, and its packets entered them afresh. **This is not mended.**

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
