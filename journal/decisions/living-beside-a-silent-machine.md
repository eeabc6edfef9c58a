# Living beside a silent machine

## The problem

On eleven machines, one was cut off and killed. Seven tenants' edits were still not live five minutes later, and their writes got 503. Each had one rack there.
Their packets elsewhere had the new version. But `live_version` speaks for every port, and a machine that is only cut off goes on with the old one.

## Options

| | why it won or lost |
|---|---|
| Leases: a rack that has not heard from a leader stops. | It makes all strict again with no operator. But a clock would decide an answer, and traffic would stop while the control plane is down. Not built. |
| Call a version live once it is so in reach. | It breaks the promise that tenants rely on before they use a new port or MTU. Not built. |
| **A second, weaker field that names its exceptions, and the operator's word.** | Chosen. `reachable_version` and `unreachable_ports` are stored together, so the pair stays true through a change of leader. |

The word is stored with the request, as the switches that were down then. Before, any drain that allowed drops gave up a switch that fell silent later.
A switch that is given up counts as passing nothing only once the generation has closed on every node in reach. So a wrong word lets no old packet past the cut.

## The wrong guess

I took it for a matter of reporting. A simulated world that loses a pod while tenants edit and write then got stuck in 43 of its first 90 seeds, since the flips themselves never came.

| cause | what changed |
|---|---|
| A tenant wholly on the machine kept its routes, since no node in reach saw a link of theirs die. Those routes also blocked the drains that its neighbours' edits needed. | Every link into the silent part is probed. Once all have failed, the rack is *severed*, and routes may do without it. |
| A first version, or a new port, on that machine counted as a flip that strands flows. | A severed rack's flows are no harm, unless the edit moves a working port there. |
| A move was rehearsed as if it had to serve that rack, so two tenants could block each other (seed 49). | The rehearsal excuses racks whose switches have all failed. |
| An edit waited for a switch that kept a stopped register, and so never emptied (seed 25). | That switch is blocked, and the edit is placed again. |

The first two changes left 3 of 56 seeds stuck. The third of those was a port that moved to a rack which had been given up.

## On real processes

Three network namespaces, one cut off with a rack, and said to be off. The edit was live everywhere 61.9 s after the cut, and a write then took 20 ms.
The machine had run on. Of the packets that were sent after that write, 456 between its own ports had the old version. All 204 that left it had the new one.
Its buffered packets were counted twice on its return: 8,056 drops for 4,512 lost. Only `switch_failure` was too high, which is allowed.

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

- Once `live_version` is *n*, no later packet gets an older version. So it does not advance
    while an endpoint is silent together with one of its switches, as on a machine without power, while a silent endpoint has no switch to learn a new port from,
    or while one may still give a VNI to its last user, or bar its packets for that one's sake.
