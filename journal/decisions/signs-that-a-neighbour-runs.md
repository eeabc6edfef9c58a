# What shows that a neighbour is running

A node sends packets only to a neighbour that it has heard lately, and fences one that stays silent. Each of the two rules took a wrong sign.

## Old data is no sign of life

A rack that was paused together with its switches, and woke first, lost its backlog: 51 packets in the simulator. The real datapath read what a switch had sent before the pause, took the switch for heard,
and sent it everything. The switch then woke, found itself fenced, and ended its sessions unread.

To have a waking switch read before it hangs up would also answer probes, and so draw more packets to it. Instead, the bytes that are unread when a node wakes earn no trust.
The answer to the next probe counts however late it is read, or a starved node would never send. A node that was idle for 0.45 s cannot tell that from a pause, and may pay one more round trip.
The simulator's nodes had answered before their first turn after a pause, which no real one does.

## Silence on a full network is no sign of death

Eleven machines lost 53,770 packets as `switch_failure` with no failure. Their logs were not at hand. A neighbour whose data is stuck in the network sleeps, so its machine does not call it working, and it got 0.9 s.
`benchmarks.congestion examples` has two machines of nodes and 30 s of traffic. One run each:

| cables | fenced | `switch_failure` |
|---|---|---|
| the sender capped at 10 or 2 Mbit/s | 0 | 0 |
| the bridge capped at 4 Mbit/s | 0 | 0 |
| the same, and 15% lost each way | 0 | 0 |
| the same, and 25% lost each way | 2 | 7,099 of 150,434 |
| the same, with the change | 0 | 0 of 150,552 |

A cap alone did not show it, probably because a few sessions share a cable well. The random loss stands in for a thousand sessions.

A neighbour on another machine now gets 7.2 s while its machine has answered a datagram within 1.2 s. Datagrams do not back off as TCP does. A cut or a stopped process is fenced as soon as before.
The cost: a process on another machine that hangs asleep, or a firewall that drops only TCP, holds packets for 7.2 s and not 0.9 s. Controllers have no such patience, and can still take a node for out of reach.

## An ended session is no sign of a fence

120 tenants on 128 switches, with two edits a second on four starved cores, lost 500 to 700 packets as `switch_failure` with no fault injected. We guessed that a busy node had been fenced, or killed as hung.
The logs of a repeat had neither. With every ended session logged, one leaf ended all five of its links 0.46 s after a neighbour had gone down to be reprogrammed.

A node that has stood still for 0.45 s ends all its sessions if it was fenced meanwhile, and it took any ended session with unread bytes for a fence. A switch that is reprogrammed leaves the same behind, and so does a node that has just made this mistake.

| option | why, or why not |
|---|---|
| A switch says goodbye before it is reprogrammed | A crash would still spread from one starved node to the next. |
| **A node that fences says so, in the session's last bytes** | Chosen. Nothing else is taken for a fence. |

Those bytes find no room in a full socket, so 32 KB of unread data still count as a fence. A drained switch leaves no packets unread, since it has waited for each `Confirm`. A switch that crashes under heavy traffic may.

## A network that answers at once is not full

That cost was needless wherever every datagram came back at once. So a node now sends four at each check, and is patient only if some answer of the last 10 s was lost, or took over 0.1 s.
With 25% lost each way, `benchmarks.congestion` still fenced nobody and lost none of 150,221 packets, in one run. A queue that favours small flows could let all datagrams through while TCP starves. That was not tried.
TCP's own signs do not serve: an acknowledged probe says nothing of the way back, and a firewall looks like loss.
With 60 tenants on 64 switches and two cores, one of two runs lost packets before the change. The one run after it, which also had other changes, lost none of 92,158.
The simulator's nodes still take any live neighbour's ended session for a fence. 84 fresh seeds passed with the new rule in its place.

## Prompt datagrams do not show that a session could have answered

[Four real machines](../runs/kestrel-on-eleven-machines.md) fenced six neighbours with no fault. The first guess was that nothing had passed between two machines for a second. But that would have fenced far more
sessions, and both ways. The nodes' logs were not kept, so the cause there is not proved. Two holes in the rule were reproduced, and either would look the same:

- A full queue that counts bytes drops large segments, and has room for small datagrams. TCP then backs off for longer than the fence time. The neighbour has nothing to read, so it sleeps, like one that hangs.
- A supervisor that has no core answers nothing, and that was taken for a cut.

A node now greets a silent neighbour on a new connection, 0.3 s into the silence. It leaves the handshake before its own proof, so the session stays, and the protocol is unchanged.
The runs are `benchmarks.congestion examples --mbps 30`, with its random loss replaced by the load below. Each sent about 150,000 packets, and was run once.

| load | before: fenced, `switch_failure` | after |
|---|---|---|
| five floods of 1.2 s, of other 1,400-byte datagrams | 1, 257 | 0, 0 |
| TCP segments over 200 bytes dropped, three times for 0.8 s | 3, 163 | 0, 0 |
| one machine's nodes and supervisor at idle priority beside six spinning processes, three times for 5 s | 7, 7,311 | 0, 0 |

The first tries fenced nobody. The host was full, and a node on a full machine waits 3.6 s anyway, where the real ones were 66% to 85% busy. So the first two rows have that rule turned off, before and after.
The runs after the change shared their cores with a test suite. In the last two rows, controllers still took nodes for out of reach, 20 and 58 times. That lost nothing.

| option | why, or why not |
|---|---|
| Be patient whenever the machine answers, as at first | A hang or a cut of TCP would take 7.2 s again, and a starved supervisor would still look like a cut. |
| Make the datagrams large | It adds to a full queue, and says nothing of a session that is still backing off. |
| **Greet on a new connection** | Chosen. It costs one connection for each silence. A node that is paused while its supervisor is silent too is now fenced after 7.2 s, and not 0.9 s. |

## The rules in detail

A node sends packets only on a link that it has heard from lately. Otherwise it probes the link, and holds the packets. If the silence outlasts the **fence time**,
the node ends the session, and the held packets take the backups. So a slow neighbour costs delay and not loss. Silence counts only while the node that judges it is running.

The fence time depends on the neighbour's machine, whose supervisor answers a **process probe** with the state of each process.
A silent neighbour on another machine is also **greeted**, on a new connection.

| the neighbour | fence time |
|---|---|
| is stopped | 0.9 s |
| waits for a core | up to 54 s |
| is on another machine whose process probe answers, but some answer of the last 10 s was lost or took over 0.1 s. The network is full. | 7.2 s |
| answers the greeting. Its session waits for TCP to send a lost segment again. | 7.2 s |
| has a kernel that takes the greeting, and a silent process probe. Its whole machine is short of cores. | 7.2 s |
| is none of these, by the answers of the last 3 s | 0.9 s, or 3.6 s if the judging node's own machine is full |

A dial gets three fence times. If the far kernel does not even answer it, it gets 0.9 s, or 1.8 s on a full machine.

Idle links need no heartbeats. An idle link is probed only if it has an open `watched` edge, an open edge of a superseded generation, a hop that refuses, or a `bind` still to come.
The leader may also name a link that is in hold-down, or that leads to a node out of its reach. Such a link gets a `ping` until that is answered.

When a node wakes from a pause:

- It discards the unread data of any session that has ended.
- If one neighbour has fenced it, it ends all its sessions, so that what the others hold for it takes their backups too. A neighbour that fences says so in the session's
  last bytes. A neighbour that was reprogrammed or crashed says nothing, and costs the node only that link.
- It probes again before it sends its backlog, since what came during the pause is no sign that the sender still runs.
