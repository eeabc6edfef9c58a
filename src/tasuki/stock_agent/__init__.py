"""The agent beside a stock switch. To its controller and its neighbours, the two are one ordinary node.

The agent runs the same `Device`, `Node` and forwarding machine as an emulated switch. The stock switch is a
cache of the packet loop's rules: it takes over an entry while that simply runs or forwards packets, and gives
the agent all other packets. So the agent holds and buffers packets as any node does. Racks reach the switch
through the agent too.

A call to the switch blocks the agent, since the machine counts on a loop that has done what it was told.
A switch that stalls therefore makes its agent silent, and one that ends takes its agent with it.

```
stream     a gRPC stream with no thread
switch     the P4Runtime connection, and the orders that go by frames
segments   a segment's registers, counters and digests, copied between the switch and the engine
replicas   a bank and its writes, on the switch
loop       which entries the switch has taken over, and the packets that it gives back: start here
datapath   sessions, and the markers that keep their messages behind the packets
tallies    what each end of a cable has counted, and so what the cable has lost
device     the process
```
"""

from tasuki.stock_agent.device import run_agent

__all__ = ["run_agent"]
