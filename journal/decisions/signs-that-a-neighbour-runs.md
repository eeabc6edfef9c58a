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
