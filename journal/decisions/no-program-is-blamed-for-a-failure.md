# No program is blamed for a failure

**Problem.** Just after a switch had failed, an edit got 409 `copies`, and was accepted a second later. Beside a silent machine another got `no_path`, once, and nobody had traced it.

**Causes.** A refusal was final once it also held *at rest*. That draft brought back the switches that had just failed, and kept what their failure had caused.

- The twins of the failed switch were marked `blocked`, as the last copies of their segments. A blocked switch takes no new copy.
- Beside a long failure, a deployment that never got its second copy is `stuck`. The rehearsal then takes its first for an only copy, and says `no_path`.
  A simulation of 48 small, nearly empty fabrics, each with a machine silent for 22 s, had refusals on at least 7, and `no_path` on 2.

| option | result |
|---|---|
| A rule for each code, as there is for `rollout` | It had missed these two, and a switch that a new leader has never heard. |
| Count every switch that is down as returning, in the wait for rest | Each such edit would hold the right of way for 10 s, for as long as a machine is silent. |
| **Before any refusal beside a failure, try the edit on the healed fabric** | Chosen. If it fits there, the answer is 503, and names the switches. |
| The same 503 for an edit that needs the room of a switch that is long lost | Tried. Three scenarios expect a refusal there, and rightly: a client would retry for as long as the switch is dead. That stays a 409, whose first reason names the switches. |

The trial comes last, so a smaller split or a move of others still gets the edit accepted at once. The draft at rest also forgets the marks of a short failure, so those edits wait and succeed.

**Cost.** While any node is down, a refusal that is not proven takes up to twice as long.

## Details that promises.md leaves out

These hold as of 0.7.0.

### 4. What cannot fit is refused, and changes nothing

An edit that is refused late may have had idle switches reprogrammed. No tenant can see that.

A refusal lists its reasons. `proven` is true only where no placement exists. Otherwise it means that none was
found, which is rare but possible on a full fabric or with `max_hops` at its very least.

Others may be [moved to make room](../../docs/design/placement.md#making-room) for a version that will then fit. If a drain or a failure spoils the plan after others have moved, the answer is 503, and no refusal.

A request that is not decided within 120 s of its arrival is answered with 503, and is never applied. If an edit is sent again to the same leader within 120 s,
the search goes on from where it was.

An edit is acknowledged only if its rollout can finish: each switch that it needs can be drained without harm, and so can
those of the rollouts acknowledged before it. A switch that is down counts as one that will return. An edit that fits only once
other rollouts have ended, or a switch that has just failed is back, waits up to 10 s for that, ahead of later edits. The answer is then 503, and no
refusal. So it is for any edit that only a failure keeps out, with one exception: the room of a switch that has been down for 8 s counts as gone.
An edit that needs that room is refused, and its first reason, `out_of_reach`, names the switches.
Nothing is granted later that would leave the rollout without a schedule, so only a failure can leave a rollout waiting. That may be one which began before the acknowledgement. Its `warnings` then say why.
