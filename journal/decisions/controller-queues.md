# Packet-ins and digests wait in one queue, with a cursor for each role

## The problem

Some twenty files in [bugs/controllers](../bugs/controllers) mend one lost packet-in or digest each. The last of them were open:

- A role that returned over 5 s after another missed what was fetched meanwhile, uncounted.
- Digests were lost, uncounted, if their switch left the routes and was then reprogrammed, or another orchestrator led.
- A switch's ring of 4,096 digests was overwritten, uncounted, whenever they came faster than the leader's 2,000 a second.
- `test_a_digest_outlasts_an_edit_and_then_a_change[of the fabric]` failed now and then.

They have one cause. What was fetched belonged to the leader, and the leader did not know who was owed it. So timers stood in for that knowledge:
`_OTHER_ROLES_WITHIN_S`, `LONGEST_ABSENCE_S`, `LONGEST_LOAN_S`, `_UNREAD_AFTER_S`, `_CATCH_UP_WITHIN_S`, `_LINGER_S` and `_OLDEST_DIGEST_US`.

## The flaky test

The report said "got digest 5, where it wanted 6 or 7". It is the other way round: `assert [5] in [[6], [7]]`, so 5 was missing.

| guess | result |
|---|---|
| The old host's first fetch fails in a new term, and the newer digests overtake. | Wrong. In 42 runs on three busy cores no fetch failed, and no run did. In all 42 the same orchestrator led before and after. |
| Another orchestrator wins the term after the change of the fabric. Delaying every campaign of the last leader by 0.3 s should show that. | Passed 2 of 2. A change makes two terms, so the lead went there and back, to the one process that remembered the old host. |
| The same, delaying only the first campaign. | Failed 2 of 2, with the reported assertion. |

So it was the open bug of the test's other case, which was marked as expected to fail, reached by a race for the lead.

## The choice

Each node has one numbered queue for each deployment (`forwarding/controller_queue.py`). A message leaves a role's cursor only when it is confirmed or counted.
Three facts that only a leader's memory had are now where any leader finds them:

| fact | where |
|---|---|
| who is owed messages | the stored *listeners*, saved before a primary is told that it is one |
| where messages wait | each node's report, and so the stored tallies |
| how far a controller has come | the node's cursor, and the relay's own positions, which it gives each new leader |

Each role has its own reader in the leader, so none waits for another. Loans, `FormerHosts` and the seven timers are gone.

## Options that lost

None of these was built. They lost by argument.

| option | why not |
|---|---|
| Keep the queue in the store. | 2,000 commits' worth of packets a second for each deployment, in the one log that edits wait on. |
| Keep it in the leader, and hand it over. | A leader that is killed hands nothing over. |
| Let an endpoint expire packet-ins after 1 s unless it knows of a listener. | A new CPU port's endpoint knows of none while the controller is away, so a timer would decide again. Only a leader that knows that no role listens has them expire. |
| Never expire packet-ins. | A first controller would get packets that are hours old, which no switch does. Digests do stay, since they tell of state and repeats are merged. |
| End an absent role's cursor after 35 s, with its election id. | A timer again. It now ends only when the queue is also full. |
| One cursor for all kinds of digest. | A list that gathers for 1,000 s would hold back the position of every other digest, and all would be sent again by the next leader. Positions are by kind. |
| Send packet-ins again whenever their fate is in doubt. | A controller that floods what it gets would duplicate packets. They are counted instead, which overstates a loss by what was in flight. |
| A rate limit for digests at the switch, as packet-ins have. | A burst is worth keeping. One of 10,000 now arrives whole. |

## What went wrong on the way

A role that had left stayed a listener in 8 of 60 tries. Its reader never ended: Python 3.11's `asyncio.wait_for` swallows a cancellation that comes together with
the answer, and `Fleet._ask` used it. With `asyncio.timeout`, the test's 20 visiting roles all go.

## Under faults

`python -m benchmarks.promises examples RECORD --phases leader control --minutes 2.5 --pps 300` (seed 375141) killed the leader 7 times, on three cores of a machine with a load of over 50.
The primary got all 1,431 packet-ins and digests that it was owed. The 16 `cpu_unread` came before it had connected.

## What it costs

- A role whose relay was killed keeps up to 16 MB on each node, and its next primary gets those messages however old they are.
- A controller that is steadily slower than its digests gets them late, by up to 40,000 messages, where it used to get the newest 4,096.
- finsy ignores the digests that come before its ready handler reads them, and a backlog comes at once. It did so with 5 of 5 when the bridge example was restarted.
  They count as delivered, and repeats are held back for `ack_timeout_ns`.
- Each role's messages are converted apart, so the leader's work grows with the roles.
- A switch with a digest turned on polls its rings every 10 ms, controller or none.
- What a crashed node held is counted from its last report, up to 2 s old.

## Details that controllers.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/controllers.md) has the rules that they refine.

| limit | beyond it |
|---|---|
| Packet-outs wait 14 s for a rack that is down or for routes after a restore, and for any time while Tasuki's own controllers are. They are shown as `waiting`, and outlast their stream by up to 14 s. Once the rack has been down for 14 s, only 512 wait, and none once it has been dead for 5 s. | The stream gets an error, and they count as `no_path`. If they may have entered, came through a relay, or outlasted their stream or their leader, they count as `switch_failure` and `unknown_fate`. In a planned stop they wait only if they came through a relay. |

- A queue also outlasts every planned end of its node. Before a drain, a move, a retirement, a change of model, an upgrade or a planned stop lets a node go, the
  queue moves to the store, and each role reads on from there. So an absent controller holds none of them up. A rack that restarts leaves its queues to its next process.
  A rack that moves with its ports, by `--allow-drops`, can lose the packet-ins of its last 2 s. A restore keeps the stored queues of the store that it replaces.
  Into another store it brings the backup's digests, and counts its packet-ins as `cpu_unread`.

A node logs its queues in memory that its supervisor holds. After a crash, its next process hands them to the store, and each role reads on from there.
A node that is terminated also leaves them on its disk. A message that is made just after the restart may overtake them.

Only a node knows what is in its queue. So if the queue is lost, its count lacks the messages that came after the last report which
the leader had from it, and includes any that were sent after that report. A node reports every 2 s, or sooner. If it was out of the leader's reach before it crashed,
or there was no leader, the gap is longer by that time.
So `count_gaps` rises with each crash of one of the deployment's racks, or of a switch that can make the deployment's digests.
It also rises if a stream that has sent packet-outs ends with its leader, or with a relay that does not return within 35 s.

| limit on digests | |
|---|---|
| a list | Is sent early once its switch has given 1 MB that is not yet sent. |

### What each call does

| limit | beyond it |
|---|---|
| Packet-outs wait up to 14 s for a rack that is down or for routes after a restore, and for any time while Tasuki's own controllers are down. They are shown as `waiting`, and outlast their stream by up to 14 s. Once the rack has been down for 14 s, only 512 wait, and none once it has been dead for 5 s. | The stream gets an error, and they count as `no_path`. If they may have entered, came through a relay, or outlasted their stream or their leader, they count as `switch_failure` and `unknown_fate`. In a planned stop they wait only if they came through a relay. |

### What waits for a controller

Packet-ins wait in a queue at the CPU port's rack, and digests on the switch that made them. A role **listens** from when it gets a primary until that primary leaves
of its own accord. It goes on listening through a change of leader, and while its `tasuki connect` is cut off or killed. Nothing that waits for a listening role expires,
so its next primary may get old messages. A slow or absent role delays no other.

A queue outlasts edits, reprogramming, drains, moves, upgrades and planned stops, and an absent controller holds none of them up.
A rack that moves with its ports, by `--allow-drops`, can lose the packet-ins of its last 2 s. A restore keeps the stored queues. Into another store it brings the backup's digests, and counts its packet-ins as `cpu_unread`.

| a message is lost if | packet-in | digest |
|---|---|---|
| it comes too fast: beyond 2,000 packet-ins a second, or when a switch makes digests faster than a tenth of a core can queue them, and 16,384 of one kind are still to be queued. That is at most 512 KB, at 8 bytes or more for each member, and 4,096 digests on a stock switch. | `cpu_over_rate` | `digest_over_rate`, which includes repeats |
| the queue has 16 MB, at 400 bytes more than each message's size, and it is the oldest | `cpu_unread` | `digest_unread` |
| its role's primary leaves, and another role listens | `cpu_unread` | `digest_unread` |
| no role listens, and it is 1 to 4 s old | `cpu_unread` | it waits |
| it was on its way when a `tasuki connect` died, or the leader of a controller that has none. It may have arrived. | `cpu_unread` | it is sent again |
| the deployment's queues in the store have 64 MB, reckoned in the same way, and it is in the oldest | `cpu_unread` | `digest_unread` |
| its node dies with its supervisor or its machine, or is not back 4 s after the leader has heard of its death. The count is [of what waited at the node's last report](../../docs/reference/controllers.md#what-a-crash-hides). | `cpu_unread` | `digest_switch_failure` |
| its packet wrote to a register, and was dropped because the register's owner was replaced before its standby had confirmed the write | | `digest_switch_failure` |
| its digest is turned off, or an edit changes its members | | `digest_changed` |

- A role that has been away for over 35 s, and for which a queue has no more room, stops listening.

### What a crash hides

A queue outlasts a crash of its node, although newer messages may then overtake it. If it is lost with its machine, the count is of what
waited at the node's last report. A node reports every 2 s, while it can reach a leader.

So `count_gaps` rises with each crash of one of the deployment's racks, or of a switch that can make its digests.
It also rises if a stream that has sent packet-outs ends with its leader, or with a relay that does not return within 35 s.
