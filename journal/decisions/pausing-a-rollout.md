# What a pause holds back

**The problem.** A paused deployment stayed on the *release* that served, and a move of its copies is a new release. So its lost copies
were never rebuilt. In the simulator, with its two hosts killed a minute apart, it delivered 0 of 101 packets, against 101 when not paused.
A drain of both hosts was blocked, so any tenant could hold up the operator. No test had a pause and a fault together. A reader found it.

With no newer version waiting, the fix is a line: a pause holds back only another *version*. The hard case is the usual reason to
pause. An acknowledged version waits, with room reserved, and its placement was checked as the successor of the one that serves.

| option | |
|---|---|
| Document that such a deployment is not repaired | Not built. A pause can last for days. |
| Resume it when its copies run short | Not built. The tenant paused it so that this version would not run. |
| Change the serving release's placement in place | Not built. A drain would take the old copies away before the new ones were loaded. |
| A third release, the *interim*, kept off the waiting version's switches (f85e459) | The gate checks that the waiting version can follow it. In 519 tight cases the gate turned down the placer's answer 52 times, with no other tried, and 26 more fitted only on those switches. The drain's dry run was wrong in 13 of 80. |
| **The same, but the placer knows the successor** (9b3e021, 92aa953) | It sets the successor's stages aside, tries several seeds, and runs that gate itself, so the dry run shares it. A wider search did better in 1 of 188 cases. |

**What review found.** We had stopped moving the waiting version, so its room could stay on drained switches while other tenants
filled the rest. It now moves once the serving version has. Both shared one mark of being stuck, so one that could not move
delayed the other's rebuild from 9.4 to 13.1 s. The mark now names its release.

The simulator now pauses rollouts with `--pauses`. One of its first 6,000 seeds failed, by a fault of the check: an endpoint's old port vouched
for a new one that it had never been told of. Our first correction missed 8 of the 9 planted miscounts that the old check caught. The present
one also asks whether the endpoint had the port, and catches all 15.

On a real cluster of 240 switches, with ten deployments paused, both hosts of six segments were killed in turn and 32 hosts were
drained. That lost 42 packets, all in flight at a kill, and none met a held version. A full fabric was tried only in the simulator.

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

- A paused deployment's copies are rebuilt and moved like any others. If a newer version waits, they are not split again and must leave it its room, so on a full fabric they may find none.
  If a segment has lost every copy, the version that waits gives up its room, and waits for the failed switches instead.
