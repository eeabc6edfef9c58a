# A silent relay kept its tenant's turns

**Seen.** Found by a model that wrote none of the code. `tasuki connect` was paused with 48 large batches under way. Another controller's one-row Write took one to two minutes.

**Cause.** A call takes one of its tenant's eight turns before its request is read, and then had 60 s for it. Every eight batches cost another minute.

**Fix.** A connection that sends nothing for 10 s in the middle of a request has stalled. Until it sends again, its unfinished requests fail as soon as they get a turn. To close the connection was turned down, since a paused primary would lose its stream.

**Test.** `tests/wire/test_shared_connections.py`.

**Cost.** A controller that pauses for 10 s while it sends a request must send it again. A relay does that by itself.
