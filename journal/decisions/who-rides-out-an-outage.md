# Who rides out an outage, and when the switch returns

Superseded after 0.7.0 by [one set of rules for what planned work may take](one-set-of-rules-for-backups.md). Every deployment now detours.

[riding-out-an-outage.md](riding-out-an-outage.md) has the nodes' protocol. This is the leader's half: `rollout/draining/{boarding,register_outages}.py` and `rollout/routing/riding_out.py`.

## The problem

A switch that is reprogrammed or drained used to cost each deployment that crosses it one generation to leave, and one to return. A generation takes 0.6 core-seconds, and the outage could not begin before the first.
The nodes can now move flows to their backups by themselves. The leader must decide for whom that is enough, and must know at each moment whether the switch is empty.

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| Where is a ride stored? | In its generation. The switch's order is derived from that. | A table of its own would spare three writes of the routes. But a restore, a deletion and a commit would each have had to clean it up. |
| When does the order end? | Once the switch is in service again, and a host has its entries. | Ending it with the grant lets a relay return with no leader. But then a switch that is out of service is no longer empty, and three paths rely on that: a second load, a rejected pipeline, and the grant of a switch that fell silent while loading. **The price: with no leader, flows stay on their backups.** |
| What does a link get? | The worst mixture of each group's hops, up to the first that has a way. | The final paths alone: switches leave one by one, so a flow can take a hop that it has left by the end. The sum over all hops counts a flow twice where its bypass shares a link with its path. |
| Do writes wait for a host that is out? | No. It is absent from its grant, and joins again as a lagging generation does. | Waiting would add the outage to each bystander's writes. |
| Is a drain granted before its copies have moved? | No. | Granting once the copy is placed elsewhere was built, and is behind `Policy.grants_hosts_early`. An outside check found two losses in it, each after one crash of the other copy. A repair dropped the buffered packets although the successor was loaded, which is mended. And an edit can replace the move, so that no copy of the serving version is on its way, and packets are dropped until the edit flips. To make the edit wait would cost its time instead. Packets would have to wait for another version. Without the early grant, the paced drain below takes 5.4 s and not 4.7 to 5.2 s. The figures below were taken with it. |
| What if anything goes wrong? | A new generation, as ever. So does a ride of over 3 s. | A remedy for each step. A commit closes the generation without the switch, so none is needed. |
| May a holder leave? | Only if the other holder and the arbiter share no risk that the holders do not. | With the arbiter in the other holder's domain, one failure would undo shown writes. |

A switch that makes copies gets a detour, since a closing needs its last counts. So does a deployment whose declared rate would fill a buffer: above about 80 MB a second for an outage of 1 s, and 43 for a drain.

## The gains

All are from the model with instant nodes, once each, on a shared machine. The counts repeat well, and the times do not.

| `--rides` | `none` | `no-registers` | `all` |
|---|---|---|---|
| generations for each of 60 edits, on `full-small --seed 31` at 80% (`benchmarks.control.fullness`) | 13.7 | 9.2 | 7.7 |
| generations for each of 100 edits, ten a second, among 600 small tenants | 1.4 | 1.3 | 1.0 |
| a drain of 80 among those 600: generations before the last grant | 407 | 229 | 200 |
| the same: generations in the next 10 s | 53 | 164 | 220 |
| the same: the leader's processor time until the last grant | 13.3 s | 8.9 s | 8.9 s |
| the same: granted after | 13.5 s | 9.3 s | 11.8 s |

The 600 tenants are those of `benchmarks.creep.scale --small --programs 600`, on 30 pods of 14 racks and 8 planes, with no background searches. That fabric still has idle switches, so few edits meet a bystander.
Among 60 tenants, the drain of 80 went from 54 generations and 3.4 s to 47 and 2.4 s, when only the moves' loads were ridden out. With the drain ridden out too, and paced, 37 of 52 came before the last grant.

On a real cluster of that `full-small`, on four saturated cores, 16 edits took 14.6 generations each without rides and 6.1 with them, and an edit of tables a median of 4.3 s against 2.4 s
(`benchmarks.main_job --edits 16 --gap 3 --pps 3000`, once each). No packet was lost in either. In the model, two thirds of the detours that remain there are for two switches that go in one wave:
a flow has no way round both, or a register has a part on each. To load them in turns would cost the edit a second outage.

**A drain gets no cheaper in all.** Each deployment still needs one generation, and rides only put it after the grant. What is left before the grant are the deployments with a register's member on the switches, and the placing of all moves.

## What was wrong at first

- **A host that was loaded twice would have been fed once.** The writer looked for a new pipeline, but runs only when the deployment's own records change. Each grant now has a number in the ride.
- **Riders took the turns of a paced drain,** and the last claim then waited for their flips. Holding them back until the grant brought a drain with slow nodes from 6.5 s to 4.7 and 5.2 s. Edits' generations that only wait for an outage no longer count as under way, which is part of that gain.
- **An edit could wait behind the pace.** A move that was begun before the edit went ahead of it, and counted as nobody's wait. One edit took 13 s at 3 Mpps. In the model, the slowest of 14 edits through a drain fell from 5.2 s to 2.0 s.
- **The random worlds did not notice a host that returns without its entries,** since feeds there outrun the rebinding. `test_riding_out.py` starves the host of feeds.

Other timings brought out two older faults. After a rack's restart, its packets that were still on a slow link were resumed one generation late. And with `copies: 1`, the arbiter of a spare copy was given SRAM that its switch did not have.

## A backup that drops

`--liveness` seed 820030 lost a packet with no fault at all. A detour had a spare copy whose groups had no hop, and the check passed over empty groups, so it took that copy for a way.
The check now refuses a ride that would bring any entry with an empty group into use. The router [no longer lays such a backup](../bugs/buffering/a-bypass-led-to-a-copy-with-no-way-on.md).

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

| a deployment rides only if | otherwise |
|---|---|
| Each flow has a way without all the switches that are out, and each link has room for all that moves. | It gets a detour, with backups of its own, before the switch is touched. |
| Its declared rate fits the 128 MB of a buffer for the outage and 0.6 s, or for 3 s if that is less. | The same |
| Each register has only one of its holders, its arbiter and the relays of its streams out, and the two members that stay are as far apart as its holders. A drain takes no member. | The same |
| The switch makes no copies of its packets, and its next pipeline has the deployment's segments and room for its cells. | The same |
| Its `min_copies` is 1. | The same, and the detour must have a backup for each switch but a rack's last. |
