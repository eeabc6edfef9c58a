"""The thread that moves a node's packets, so that Python sees only control events.

It reads links and hosts' sockets, passes what it reads through the packet loop, and sends what comes out. It
also answers and sends probes, and fails over to the backups of a link that dies. It decides nothing: rules,
holds, fences and the order of backups come from the forwarding state machine. Anything that is not routine
goes up to Python as an *upcall*, or stays in the loop's outlets.

Five rules keep the forwarding machine correct while this thread runs beside it.

- One lock covers the loop and all other state here, and Python holds it whenever it uses the machine. So the
  machine never sees a packet half way, just as when it runs alone in the simulator.
- A packet that cannot be sent yet waits in its link's outbox, which is the datapath's. The machine puts its
  messages in the same queues, behind the packets that they follow. It takes packets out only to drop them, or
  when their link has died. So a backlog never passes through Python.
- The backup that a packet takes is the one that the machine will choose when it hears of the dead link. The
  machine hears of it before it does anything else, since each of its turns begins with the upcalls.
- A message holds up the packets behind it on its link until Python has handled it. Only register writes and
  receipts do not, since a holder's role alone decides whether it runs a packet.
- The machine takes a register back from the datapath before it decides anything about it.

```
interface   what a node asks of a datapath: start here
frames      the byte stream of a session
outboxes    how the machine uses the datapath's outboxes
fast_path   how the machine leaves steady registers to the datapath
```

The thread itself is in engine/native: `datapath.h` lists its files.
"""

from collections.abc import Callable

from tasuki.emulator.datapath.fast_path import NativeFastPath, Pacing
from tasuki.emulator.datapath.interface import (
    DROPPED,
    GATED,
    BatchBudget,
    Datapath,
    Rate,
    TrafficClass,
    Upcall,
)
from tasuki.emulator.datapath.outboxes import NativeOutboxes
from tasuki.emulator.engine import NativeLoop
from tasuki.forwarding.fast_path import FastPath
from tasuki.forwarding.machine.outboxes import Outboxes
from tasuki.forwarding.packets import Loop

NewDatapath = Callable[[int, float, Callable[[], float]], tuple[Datapath, Loop, Outboxes, FastPath | None]]
"""Is given the metadata budget in bytes, the fence time and a fast path's `python_rest_s`."""


def native_datapath(
    budget_bytes: int, fence_s: float, python_rest_s: Callable[[], float] = float
) -> tuple[Datapath, Loop, Outboxes, FastPath]:
    loop = NativeLoop(budget_bytes)
    datapath = loop.start_datapath(fence_s)
    return datapath, loop, NativeOutboxes(datapath), NativeFastPath(datapath, Pacing(), python_rest_s)


__all__ = [
    "DROPPED",
    "GATED",
    "BatchBudget",
    "Datapath",
    "NewDatapath",
    "Rate",
    "TrafficClass",
    "Upcall",
    "native_datapath",
]
