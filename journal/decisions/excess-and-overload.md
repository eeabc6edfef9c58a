# Who loses when there is too much traffic

**Problem.** A tenant that declared 10 packets a second and sent 170,000 cost its neighbour 40% of its packets. And
offered 3 Mpps, a fabric that could carry 1 delivered under 0.8, the rest standing in queues for 30 to 90 s.

## Telling excess from demand

- *Drop it at the ingress.* Simplest, but idle capacity would go unused, and a deployment with no `demand` would
  carry nothing.
- *A meter for each deployment on each link, at the rate reserved there.* Not built. It needs no bit on the wire, and
  would also stop a tenant that sends its demand to the wrong port. But a tenant with one large flow sends all its demand
  down one of two paths, and one on a backup uses links where little is reserved. Both would be taken for excess.
- *Mark it at the ingress, and drop marked packets first.* Chosen, as in DiffServ. The mark is the tag's top bit, so
  packets grow no larger, and a node has 32,768 tags and not 65,536.

Marked and unmarked packets share one queue, since a flow has both and must stay in order. A link lets excess use half of
its credit and queue. With the same flood, of 200,000 packets a second of 1,400 bytes, the neighbour lost none of 7,500, at a
p99 of 30 ms. The flood still delivered 82,000 a second, which is the link's gigabit.

A flood can also take a switch's time and not its links: an accepted program may need 0.9 ms a packet, and a burst of
60,000 then blocked its switch for 24 s. Excess now gets 100 ms of each round. The neighbour lost nothing, at a p99 of 132 ms.

## Getting word to the ingress

- *Drop what has stood too long, where it stands.* The hops before have then worked for nothing, on the same full machine.
- *Have the endpoint watch its machine.* It cannot see one overloaded switch, or another machine.
- *Push back hop by hop.* Word would wait for the same starved processes, and wake every node upstream.
- *A datagram straight to the deployment's endpoints.* Chosen, as in QCN.

Overload is judged without comparing clocks: a socket has had more than one read's worth for 100 ms. That cannot happen
at a low rate, so a machine that is merely slow sheds nothing. Traffic within demand waits 2 s more, so that a stall or
a hand-over costs delay and not loss. The price is that the start of a real overload builds a queue of that length.

A model of one queue, offered twice what it can carry, chose the law. Steps are of 50 ms here.

| lowered by | raised by, in the k-th step | carried | longest delay |
|---|---|---|---|
| 8% | 0.4% × k | 88% | 70 ms |
| 4% | 0.2% × k | 93% | 60 ms |
| 2%, and 1% more each step | 0.2% × k | 87% | 80 ms |

The second is used, in steps twice as long. With steps of 50 ms, and a wake-up for each notice, endpoints spent 1.5 cores on
notices just when cores were short.

**The first measurements blamed the fabric wrongly.** Under overload it seemed to deliver a third of what it could carry.
Every shed packet made a register slip, each slip sent a batch to Python in the generator, and its sockets overflowed.

**A limit that stuck.** At first, once traffic within demand had been limited, every notice lowered it again. Under edits,
stalls of 100 ms are common, so tenants stayed shed for minutes. Now only a queue that has stood for 400 ms lowers that
limit. Such a queue also slashes the excess, which at 8% a step would not have been gone before the 2 s were up.

## When the whole machine is full

At first only the deployments that crossed an overloaded node were told. But nodes share cores evenly, so the one that falls
behind is the busiest, whoever filled the machine. Its tenant was shed after 2 s though it kept to its demand.

- *Have endpoints limit excess whenever their machine is busy.* Other programs would then cut a deployment with no `demand`
  to nothing, with no queue anywhere.
- *A page of memory that a machine's nodes share.* Endpoints on other machines would not see it, and all would have to poll.
- *Have each overloaded node tell every endpoint.* That is hundreds times hundreds of datagrams, a dozen times a second.
- *Have it tell its supervisor, which tells every endpoint once.* Chosen. A node does so only if it gets under three quarters of
  a core, so one hot switch on an idle machine limits nobody else.

On `medium`, held to five cores of a loaded machine, eight tenants sent twelve times their demand and four kept to theirs. The four
lost nothing either way, since the flood's own switches fell behind too. Their p99 was 2.1 s without the relay and 0.74 s with it,
and the flood got a third less through. One run each.

At first the relay woke all 420 endpoints, and each checked the proof of every notice. That took 1.3 cores of the 8 that the
cluster then had. Now only endpoints with ports listen, and a notice that says nothing new is not checked.

## Coming back after a queue has drained

A queue stands until it is empty, so notices go on long after the limit is low enough. It then took seconds to climb back,
and overshot. But between two moments when a queue is empty, the node has carried exactly what was let in, and at its full speed. So
the mean rate over the episode measures the capacity, and the limit now returns straight to 98% of it. From there it rises with the square of time.

In the model, offered twice what it carries, of which 30% is within demand, with notices one step late:

| returns to | raised by, in the k-th step | carried | longest delay |
|---|---|---|---|
| 95% | 0.04% × k² | 94% | 43 ms |
| 98% | 0.04% × k² | 96% | 36 ms |
| 98% (chosen) | 0.02% × k² | 97% | 23 ms |
| 100% | 0.02% × k² | 97% | 28 ms |

## What remains

The order of shedding rests on time. A port's burst of one second is not marked, so when all of `kestrel` stepped from next to nothing
to 4 Mpps, the surplus of 1 Mpps passed for demand for 3 s. With a wait of 2 s, 272,000 packets within demand were shed. The wait is now 4 s. A smaller
burst would be no cure, since a host that runs late sends just such a burst. But a machine that demand alone nearly fills can still take longer than
that to drain what a surge left, and the busiest links' queues overflow after about a second.

## The rules in detail

### Demand and excess

An endpoint measures each port against the sum of its rows of `demand`, in packets and in bytes, with a burst of
one second and a slack of 2%. It goes by when the kernel received each datagram, so an endpoint that runs late marks no more. What is beyond either is **excess**, and carries a mark in its tag. A deployment with no `demand` has
only excess. Excess is forwarded like any other packet and stays in order with the rest, but is dropped as
`over_demand`

- at a link that has used half of its credit and queue, since the other half is kept for traffic within demand;
- at a segment, once excess has had 100 ms of processor time, until the switch has caught up with its links, or the segment with its packets;
- at its endpoint, while a switch on its routes is overloaded, its deployment has a long queue for a link, or any node is
  overloaded for want of a core.

### Overload

**The backlog of a slow way waits at its rack**, unrun, so that cores go only to packets that will be delivered. A lease's probe waits in the same sockets
and for the same cores as its lane's packets. Once an answer is 0.5 s late, the lane has a **window**: its unanswered packets may be only as many as it has lately sent in 0.45 s, and 2,048 more.
The rest wait in order, and the window is lifted a second after the last has left. So the heaviest lanes give way first, and a light one never does.

| a lane with a backlog at its rack sheds | when |
|---|---|
| its excess | At once, unless the lane has lost its lease. If the rack's machine is full, every deployment's excess is limited too. |
| its other new packets, as `fabric_overload` | The backlog is 2 s deep, and has for 4 s not shrunk fast enough to be gone in 20 s. It is then kept to about 0.1 s, until the lane has had no window for 4 s. |
| the same, for as long as there is no room | The port has 128 MB waiting. |

A probe does not see a link's own queue, a slow segment's deferred packets, or what waits beyond the last segment. Notices cover those. A node is overloaded when a socket has had more waiting than one read takes (256 KB) for 100 ms. It then sends a
**notice**, a dozen times a second, to the endpoints of the deployments that take most of its time, and one that limits only
excess to the others. A port's own socket limits only that port's deployment, and the socket for unknown VNIs limits nobody. If the node is getting
less than three quarters of a core, any deployment's excess on that machine may be the cause. So it also tells its machine's supervisor, which
passes that on to every endpoint. Such a notice limits only excess.

While notices come, a limit on each of those deployments' ports falls by 8% every 100 ms. When they stop, the limit returns to just under the
mean rate at which the port's packets were carried meanwhile. From there it rises, slowly at first. After 0.8 s with no notice at all, the limit on traffic within demand rises by half every 100 ms. A limit is lifted
after two seconds of shedding nothing. Shed packets do not count as `entered`.

| what is limited | when |
|---|---|
| excess | At once, and steeply if the queue stands for 400 ms. |
| traffic within demand, as `fabric_overload` | The queue is 2 s deep, and has for 4 s not shrunk fast enough to be gone in 20 s. A sender judges what waits behind a full socket in the same way. Deferred packets need not be 2 s deep, and a port's own socket need only be behind for 4 s. |
| all of a deployment's traffic, by 40% every 100 ms | The packets that a node holds for it, as in a slow flip, have filled three quarters of its room there. |

A limit that is only for lack of memory rises by half every 100 ms once there is room again, unless memory is still short 4 s later.

A node's stall counts as one of those 4 s, however long it is. So the backlog of a stall is worked off, at no cost but delay.

Notices are UDP datagrams to the port number of a node's links, signed with the cluster's secret. A firewall
between machines must let them through, or overload stands in queues until they overflow.

## Details that datapath.md leaves out

These hold as of 0.7.0.

### Overload

Two signals tell a rack to hold back:

- **A late lease.** A [lease's](../../docs/design/forwarding.md#leases) probe waits for the same cores as its lane's packets. Once an answer is 0.5 s late, the lane gets a **window** of unanswered packets, and the rest wait at the rack, up to 128 MB a port. What is beyond that is `no_path` only if the lane has no lease, and has had no late answer for 4 s. The heaviest lanes give way first, and a light one never does.
- **A notice.** A probe does not see a link's own queue, deferred packets, or what waits beyond the last segment. A node that is behind tells the racks of the deployments that take most of its time. They lower their ports' rates while notices come (`emulator/node/policing.py`).
