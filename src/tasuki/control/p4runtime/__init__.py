"""Serves each deployment to its tenant's controllers as one P4Runtime switch.

See docs/reference/controllers.md.

```
server     who may call, and which orchestrator answers
switch     what one call knows: the deployment, its pipeline and its controllers
kinds      each kind of entity: what an update of it does, and how it is read
planning   a Write's plans, and whether they hold for the latest version
batches    Write and Read, for any kind
configs    setting and getting the pipeline
streams    arbitration and packet-out
outbox     what waits to be written to one stream, and how far its controller has come
listening  which roles get packet-ins and digests, and who reads for each
reading    packet-ins and digests, from the nodes' queues to one role's stream
gathering  digests, into one stream's lists
notifying  idle time-outs
ports      the gNMI calls by which controllers find a switch's ports
```
"""

from tasuki.control.p4runtime.listening import expire_unheard_packet_ins
from tasuki.control.p4runtime.server import P4RuntimeServer

__all__ = ["P4RuntimeServer", "expire_unheard_packet_ins"]
