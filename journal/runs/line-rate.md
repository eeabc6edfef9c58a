# Kestrel under its real load

`benchmarks/packets/line_rate.py` runs `kestrel` (1,620 nodes, 60 programs) under checked traffic of 256-byte packets
on average, through edits and a drain of 80 switches. The targets are 1 Mpps on one machine and 3 Mpps on
several, for 5 minutes, with nothing wrong or lost, and a p99 from submit to live of at most 5 s.

**One machine carries 1 Mpps with no loss, but misses the p99. Several machines held 2 Mpps for 15 s, not 3.**

## One machine

An otherwise idle virtual machine with 32 hardware threads. One run each, all at 1 Mpps with the drain.

| commit | run | an edit every | lost | edits, p50 and p99 | drain |
|---|---|---|---|---|---|
| b0cd431, a packet at a time | 120 s | 1.2 s | about a tenth | never finished | |
| f1b8d5c, 16 at a time | 91 s | 1.2 s | 0 of 91 M | 24.8 s, 49.6 s | 49.9 s |
| c1c6552, solvers at nice 5 | 75 s | 3 s | 0 of 75 M | 4.7 s, 17.5 s | 21.5 s |
| 49e2fe1, a placer kept for edits | 236 s | 3 s | 0 of 236 M | 2.6 s, 9.3 s | 12.8 s |

In the last three no packet was wrong and no register slipped. In the last, 75 of 77 edits were live within
5 s; the two others came while the drain was under way. It is a minute short of the five. A later run of that
length is in [results.md](results-of-0.1.0-to-0.4.0.md#packets). The rows differ in more than their commits, so they do not apportion the gain.

**What failed first** was not the total but one process. All 144,000 packets a second of the largest tenant
pass the one owner of its registers. On a full machine that process got 40% of a core and needed more. Its
neighbours' queues grew past 200 MB, switches were fenced, and the tenant never recovered under that load.
Hence [lanes](../decisions/packet-engine.md).

**What limits it now.** The machine is 24.8 threads busy: switches 17.3, endpoints 3.1, the generator 1.9, the
control plane 1.1. Only 19% of all samples are in the engine; 33% are in Python and 18% in the kernel, for
waking 1,600 processes. The median delay is 131 ms, as every hop rests between batches. A rollout's messages
wait out the same rests at each hop. Rates above 1 Mpps were tried only before lanes, when 1.5 Mpps did not hold.

During a drain, acknowledgements took up to 12.5 s. The drain moves most deployments at once, and edits stood
in line for a placer behind all of them. With one of the four placers kept from such moves, the slowest edits
were acknowledged in 1.6 s.

## Several machines

`benchmarks/packets/line_rate_machines.py`, on virtual machines of 8 cores with etcd and TLS. Their network is a tunnel
that runs on those same cores: one idle TCP connection reached 260 to 1,700 Mbit/s, depending on the pair.
Each rate was held for 15 s, with no edits. Nothing was ever delivered wrong.

| machines | cores | held | cores busy | first rate to lose packets |
|---|---|---|---|---|
| 2 | 16 | 0.25 Mpps | 14.8 | 0.5 Mpps: 115 packets |
| 4 | 32 | 0.73 Mpps | 25.5 | 1 Mpps: 1.3% |
| 8 | 64 | 1 Mpps | 37.7 | 1.5 Mpps: 3.8% |
| 24 | 192 | 2 Mpps | 71.4 | 3 Mpps: 4.6%, with 78.8 cores busy |

At 3 Mpps every loss was the largest tenant's, and was counted as `link_overload`. Its plan puts 827 Mbit/s on
single links between machines, and no switch process was above 56% of a core. A first guess, that uneven flows
hashed unevenly onto routes, was wrong: it has one route for each pair. The second was that a node which rests
10 ms cannot move that much through TCP's buffers, so rests now shrink once a batch passes 256 KB (c1c6552).
A later run still lost 40,000 packets a second on that tenant, where the first lost 180,000, so the tunnel is the
likelier limit. That is not proved, since that later run was spoilt: 7 of its 24 generators started too late and
it offered only 2.07 Mpps. Its 99 edits had a p50 of 2.2 s and a p99 of 9.1 s, and its drain took 15.4 s.

Ten machines at 1.9 Mpps with edits and the drain lost 4.8%, with a p99 of 28 s. So no run on several machines
has yet been free of loss through edits and a drain.

Far past what they could carry, clusters also fenced live switches, and some packets were still unexplained
when the count was taken, seconds later. On 8 machines 9,054 were dropped as `unknown_vni`, so an endpoint was
for a while without a live deployment's ingress. The next section is about both.

## Far too much traffic

`medium` (320 nodes) as two "machines" on loopback, pinned to one core and two, with the control plane on a third
and nine edits. They carry about 0.1 Mpps. Traffic goes on until every edit is live. One run each, on a shared machine.

| | offered | fences | sent | unexplained | slowest edit |
|---|---|---|---|---|---|
| before | 1.5 Mpps | 263 | 87 M | 47 M | 124 s |
| with a [lookout](../decisions/slow-or-dead.md#asking-the-kernel), and a socket for each port | 1.5 Mpps | 0 | | | not live after 250 s |
| and standing queues cut short | 0.4 Mpps | 0 | 11.7 M | 153,932 | 48 s |
| and no train of two ports | 1.5 Mpps | 0 | 47.8 M | **0** | 53 s |
| the same, at an ordinary user's priority | 0.4 Mpps | 0 | 12.5 M | **0** | 51 s |

**The kernel counts a dropped train as one datagram.** A full socket that took trains was sent 6,400 datagrams,
kept 64, and counted 99. With `UDP_GRO` off it kept 7 and counted 6,393. So endpoints do without, for 0.4 µs a packet.

**Nobody knew whose they were.** Now a classic BPF program, which needs no privilege, picks one of several sockets by
VNI. In the third row the total was exact but tenants' shares were not: the kernel steers a train by its first
datagram, and our generator mixed ports in one. Exactness has a price. At 0.2 Mpps with no overload, endpoints went
from 0.7 cores to 1.0 and the generator from 0.4 to 0.6, in one run each on a busy machine.

**Fences had hidden a second fault**, by emptying queues. Without them 128 MB stood before each starved switch, and a
rollout's messages waited behind it for minutes. A queue that has stood for 10 s is now cut to 1 MB.

## A controller's handshakes

With all 17 controllers on one 8-core machine, the cluster never came up. A hundred TLS handshakes in one turn
of its loop made a controller miss its leader's probes. Its nodes went to the others, who then did the same:
150 controllers lost in 2.5 minutes, with 47% of the machine in libcrypto. Spread over the machines they came up
at once. Dials are now 3 ms apart. That has been tried only in small: `medium`, with three store members, three
orchestrators and four controllers on one core, came up in 15 s and lost no controller. With no gap it took 26 s, and
lost none either, so the small case does not show that the gap is the cure.

That trial found another fault. On 127.0.0.2 and its like the store never formed. etcd checks a peer's source address
against its certificate, and the kernel calls from 127.0.0.1; a machine with two interfaces could meet the same. The
test had put every machine on 127.0.0.1. That check is now off, as on our own channels: the authority signs for one
cluster only.

## The generator

It takes 1.9 cores at 1 Mpps. Datagrams of one size cross the kernel as one (UDP GSO and GRO), which is why a
port's packets of one 10 ms tick share a size. That is kinder to endpoints than hosts that send one datagram at a
time. Flows are the workload's 64 for each deployment, so tables' rows stay in cache.

## Details that traffic.md leaves out

These hold as of 0.7.0.

### What it sends

Flows are the packets of the workload's `vectors/`, which also say what is right. Each demand is shared among
its flows by Zipf's law. Frames come in three sizes whose mean is the demand's, by padding before their last 16
bytes, unless padding changes what the first version does. Those 16 bytes hold the flow, a sequence number, the
time, and the oldest version allowed, so whoever receives a packet can judge it alone.

### More flows, and full tables

- The tenants share the flows equally. A new one is one of the workload's own, from another source address and port.
  Where a program's register has too few cells to give each flow its own, its counts go unchecked.
- Each table is filled to so many rows, or to three quarters if it is smaller, or as far as its key allows. The new
  rows are random, so packets hit them in narrow and in ternary tables, and mostly miss them in wide exact ones.
- The vectors are recorded again, by the unsplit program on the switches' bytecode machine.
