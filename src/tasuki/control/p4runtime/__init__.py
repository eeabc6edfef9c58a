"""Serves each deployment to its tenant's controllers as one P4Runtime switch. See docs/controllers.md.

```
server     who may call, and which orchestrator answers
switch     what one call knows: the deployment, its pipeline and its controllers
kinds      each kind of entity: what an update of it does, and how it is read
batches    Write and Read, for any kind
configs    setting and getting the pipeline
streams    arbitration, packet-in and packet-out
notifying  digests and idle time-outs, from the switches to a stream
ports      the little of gNMI by which controllers find a switch's ports
```
"""

from tasuki.control.p4runtime.server import P4RuntimeServer

__all__ = ["P4RuntimeServer"]
