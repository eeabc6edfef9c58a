# Noticing a silent node without spending the machine on it

**The problem.** A killed node closes its connection, but a paused or cut-off one says nothing. We want to know
within about 1.5 s, so each of Kestrel's 1,620 nodes is probed twice a second when it has nothing to report. The
whole idle cluster may take 3 cores.

**The first version** (85c5a1a) sent the probe as a message on the P4Runtime stream. I guessed 0.3 ms a probe on
the node. `benchmarks/control/southbound.py` showed 1.77 cores in the nodes and 0.56 in the controllers, for probes alone:
0.55 ms each. The guess was for warm code. A process that wakes twice a second among 1,600 others probably finds
its caches cold, so the cost follows how much Python it goes through.

| one probe, 240 processes, twice a second | CPU on the node |
|---|---|
| a message on the gRPC stream | 641 µs |
| an HTTP/2 PING, which stops in `h2` | 326 µs |
| a bare echo on a socket of its own | 97 µs |

PING only halves it, and grpclib has no public way to send one and see the answer. Its own keepalive goes by the
clock, so it would blame every node after the controller itself had been paused. Probing half as often would
halve the cost too, and miss the 1.5 s.

**What we kept** (aae9026) is a datagram, `wire/pulse.py`. A bare echo has two faults, and each has a cheap cure.

- It would be answered by a machine that has rebooted, whose old connection the controller still believes in. So
  the pulse holds the election id, and only a node whose primary has that id echoes it.
- It can be lost or filtered. So it never convicts: a quarter of a second later the stream is probed as before.

| Kestrel, idle | nodes | controllers | paused node reported after |
|---|---|---|---|
| stream probes | 1.77 cores | 0.56 cores | 1.11 s |
| pulse first | 0.39 cores | 0.17 cores | 1.46 s |

The last column is anywhere from 1.0 to 1.5 s in both, by where in its period the node stops. A cluster with TLS
sends no pulses, since they could not be protected, and pays the higher price spread over its machines.

**False alarms.** Silence is counted in ticks of the watcher's own event loop, and a tick that comes late is not
counted (`wire/watchdog.py`). A watcher that was paused, or is starved along with its peers, therefore waits
longer and accuses nobody. The price is that a watcher which is *always* a quarter of a second late notices no
silence at all; its own beats then thin out as well.

All figures are single runs on a 32-core machine that was shared with other work.

## Details that southbound.md leaves out

These hold as of 0.7.0.

### Failures

| what fails | how it is known | then |
|---|---|---|
| a node is killed | Its connection ends. | It is reported as out of reach, and as dead only once its supervisor finds no process. |
| a node is silent | It answers no probe for 1.5 s. | The same. It is offered to the other controllers, in case one can reach it. |
| a node hangs | It uses 5 s of processor time with no progress. | It logs its stack and dies, and is restarted. |
| a controller | Its connection ends, or its beats stop for 1.5 s, or up to 12 s while it starts or others are failing. | Its nodes are spread over the others until it returns. |
| the leader | A higher epoch greets the controllers. | Every node reports afresh, and is left as it is until it gets a config. |
