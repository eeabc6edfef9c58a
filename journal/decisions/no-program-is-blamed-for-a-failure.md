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
