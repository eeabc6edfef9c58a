# Order by flow, and where order and no loss cannot both hold

## The problem

A register dropped every packet below the highest mark of its lane, though a lane has many flows. And packets that were sent up to 1.5 s after a failure were among them.
The aim: drop only what its own flow has passed, and nothing that was sent over 1 s after the failure. Order at a register stays promised.

## Telling flows apart

| option | verdict |
|---|---|
| Run late packets, and give up the order | Not built. It withdraws a promise. |
| Carry the flow's hash in each packet | Not built. It adds bytes to all traffic, and a deployment that fills its budget would no longer fit. |
| Hash the frame at every register | Unsound. Earlier segments rewrite the 5-tuple, and pour carried values into it. |
| Buckets of flows, with no keys | Not built. Once a busy lane has filled them, a quiet lane's packets all look late. |
| **The first segment remembers its latest flows exactly, above a floor for all that it does not know** | Built. Nothing more crosses a link, or goes to the standby. |

**A later segment cannot do it with what it gets.** Let an earlier segment rewrite two flows to one 5-tuple, and let a packet be late. The same bytes and marks arrive whether the packet that passed it was of its flow or of the other.
The register must drop it in the first case, so it drops it in both. Only more bytes on the link would tell them apart.

## Keeping packets off switches that have no way on

A packet that waits at its ingress is never passed. So the refusals must get there within 1 s. The figures are the simulator's, and count the timings that lost a packet sent over 1 s after the cut.

| change, each on top of the last | a pod is cut off, of 24 | two machines are cut at a flip, of 12 |
|---|---|---|
| none | 6 | 3 |
| a suspect hop has its backups probed, and a hop that refuses counts as no way | 1 | at least 5 |
| **that probing begins at the first missed probe, and a waiting owner refuses beside a suspect** | 0 | 0 |

The last 0 was luck: other changes reshuffled those timings, and one then lost 2.0 s. In a sweep of 120 fresh cases, half of them recirculating, none of 96 with a cut pod or a paused owner, rack or pod lost a late packet.
Of 24 cuts between two machines 8 did, up to 1.9 s. In the two that were traced, the owner got its cells or its receipts, took the backlog, and then yielded to a standby that it had no way to.
The backlog stayed on a switch that the leader did not hear, so no route resumed it. That is open. A backup for `TO_STANDBY`, or an owner that yields only with a way to its standby, has not been tried.

**What failed.** Having an owner also refuse while a receipt is overdue raised those 8 to 11.

**Where both cannot hold.** A switch has the only copy of its packets. If it falls silent with one, later packets of that flow either wait for as long as the silence lasts, until they are dropped, or pass it.
So a packet that was sent before the failure could be noticed must be given up. The promise allows 1 s for that.
