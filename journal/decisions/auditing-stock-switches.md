# Auditing stock switches

**Problem.** A cable and BMv2's queues drop packets without counting them. Those showed only when their generation closed, which may be never. [A cut of 0.3 s](../bugs/stock-switches/a-short-cut-was-in-no-count.md) left 69 packets in no count.

Only the last option was built. The others were turned down by reasoning.

| option | why not |
|---|---|
| End the session when a marker is lost. | Markers are 0.25 s apart, so a shorter cut, a full queue and an oversized frame lose none. |
| Compare counts, and end the session on a difference, so that rebinding counts it. | Each overflow of a queue would then cost a failover, and more load, on a switch that is short of time already. |
| Have the data plane stamp its count on each marker. | It is exact under any traffic. But it needs a count for each generation and link in the marker, and one more wide addition for each packet. |
| **Subtract counts that are read in the safe order.** | Chosen. |

**A cable.** The sender reads what it has sent, and then sends a marker, with those counts in the marker's probe. The receiver reads what it has received after the marker has come.
What is missing then was lost. It is booked as having arrived and been dropped as `switch_failure`, so a later rebinding or the generation's last balance does not count it again.

**A switch's queues.** The agent reads what has come in, flushes every port, and reads what has gone out. What is missing is `link_overload`.

Both differences are never too high. They are too low by the packets that pass between the two reads, and exact whenever there are none. At 100 packets a second, all 79 lost packets were counted.

Six switches then carried 41,279 packets of two tenants, at 1,000 a second, through 24 cuts of 0.02 to 1 s and pauses of 0.4 s. After each of three rounds, and again after an edit, the drops equalled the missing packets exactly: 1,907 in all.

**Upgrades.** The counts stand ahead of the marker's number in the probe. An agent of 0.7.0 reads the whole body as a number modulo 2³², and so needs no new protocol. That follows from its code, and was not run.
