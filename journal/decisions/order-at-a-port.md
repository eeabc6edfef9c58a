# Order at a port that moves, or whose rack restarts

## The problem

Three planned operations reordered flows: [an edit of ports](../bugs/packet-order/a-moved-port-reordered-its-flows.md), [an edit beside a silent rack](../bugs/packet-order/an-edit-beside-a-silent-rack-reordered-flows.md)
and [an upgrade](../bugs/packet-order/an-upgrade-reorders-a-racks-packets.md). In each, older packets were somewhere that the new `Deliver` did not look. The simulator judged order only at registers.

The invariant: a `Deliver` holds its packets until every `Deliver` that it follows has closed. A clock starts only on evidence that one may never close.

## Options

Only those in bold were built. The others were judged on paper.

| how the new rack learns that the old one is done | verdict |
|---|---|
| Only from the leader | A leader that dies in the flip stops the port. |
| By an empty route from the old rack, which closes | It keeps the old rack in the new routes, and that rack is often about to be retired. |
| Every rack announces the end of every generation | A flood for each flip, and nearly none is needed. |
| **The new rack asks, and all nodes pass the question and the answer on. The leader's word counts too.** | No message unless a port has changed. No leader is needed unless the two sets of routes share no node. |

An edit does not say which old port a new one stands for. So each new or changed port follows all that are gone or changed.

| a rack's restart | verdict |
|---|---|
| Rank each lot by its distance from the port | The leader must know every lot when it lays the routes, and a refusal can make a new one later. |
| Take no backup after a `goodbye` | One more state for a link. |
| **The last relay never refuses, and its packets get a `Deliver` of their own** | Each flow has one lot, just where the leader already expects it. The way is one link, so the rack sees any failure of it and needs no clock. |

## What failed

The first `--ports` world lost packets in 5 of 80 seeds. It had given two ports one number.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Order at a port

The new routes may be faster than the old. So a `Deliver` holds its packets until the port's older entries have closed, even on another rack (`deliveries.py`).

A backup may be faster than the usual hop, too. So a node leaves a hop that still works only behind a **barrier**: it holds its packets, and sends a message that follows the earlier ones to their ports and comes back (`barriers.py`).

After a failure, earlier packets may be stuck on a silent switch for any time. Later ones then wait 1 s at each such place, or 2 s at their port, and go on.
The packets that they may have passed are delivered, and counted as `late`.
