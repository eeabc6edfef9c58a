# Ended streams pinned whole states, and collecting them stalled the leader

**How it showed.** One tenant's controller opened and ended P4Runtime streams while another tenant edited. The leader grew to about 1 GB, stood still
for 5 to 10 s in a full collection, and was replaced.

**Cause.** Each call's context had the situation, and so the whole state, on which it began. An ended stream left two cycles that reached it: the
stream with its outbox, and its error with the frames and grpclib's wrapper. A cycle older than 50 ms waits for a full collection. Open streams, and idle
HTTP connections, each held a state too.

**Fix.** Only a request that is being answered has a snapshot, and it lets go as it ends. A P4Runtime or gNMI call has none, and reads the latest state.
The cycles of streams and of gRPC connections are broken as they end, since a few hundred objects each would still have added up to a long collection.

**Test.** `tests/control/test_ended_calls.py`.

**Cost.** None. A full collection of a large live heap still stops the leader's one thread.

**Found by.** A model that wrote none of the code.
