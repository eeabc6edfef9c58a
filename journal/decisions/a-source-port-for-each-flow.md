# A source port for each flow

**Problem.** RFC 7348 recommends that VXLAN's UDP source port be a hash of the inner frame, so that the network below can share
flows out. An endpoint sent all that a host got from one connected socket. So it all took one ECMP path, and one queue of the host's card.

**What stands against it.** An endpoint hands the kernel up to 64 datagrams at once (`UDP_SEGMENT`), and such a train has one source port.
A port for each flow means a system call for almost each packet. A raw socket could write any port, but needs a privilege and has no trains.

**Options.** Several connected sockets for each host, picked by the flow's hash, each gathering a train of its own. Processor time of the
native datapath from a link to a host, in ns a packet: least and most of three alternating runs, on one core of a busy machine.
Frames had 264 bytes, and were drawn from 5,000 flows by Zipf's law.

| packets in a batch | host takes trains | 1 port | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| 8 | no | 1355-1653 | 2484-3210 | 3035-3577 | 3411-4302 | 3770-5773 |
| 64 | no | 691-726 | 965-996 | 1258-1350 | 1564-1908 | 2773-2868 |
| 500 | no | 782-877 | 899-954 | 885-900 | 929-1114 | 1358-1447 |
| 8 | yes | 1005-1063 | 2313-2494 | 3006-3429 | 3484-3965 | 4168-4623 |
| 64 | yes | 212-227 | 482-503 | 758-791 | 1262-1300 | 2212-2586 |
| 500 | yes | 139-165 | 184-252 | 180-238 | 247-295 | 626-682 |

The first guess was 16, on the belief that batches are large. They are large only on busy ports, and at 64 packets 16 ports double the cost of 8.
Each socket also takes one of the machine's 28,000 ephemeral ports, and an emulated fabric has hundreds of hosts on one machine.

**Choice.** Eight (`SOURCE_PORTS`). That fills the usual two to eight uplinks or queues, and costs about 0.55 µs a delivered packet in batches of 64, and
2 µs in batches of 8. The effect on a whole cluster's highest rate was not measured.

- The kernel picks the ports. The RFC's range begins at 49152, but binding there would race with the ports that a cluster claims for itself.
- Trains by socket let two IP flows pass each other within a batch, which nothing promises against. Frames without IP keep their order, at
  the price of shorter trains: a program with headers of its own may well rewrite the MAC addresses, which are all that their hash sees.
