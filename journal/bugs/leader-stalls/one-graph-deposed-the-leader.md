# One graph deposed the leader

**Seen.** Found by a check of the clients' interfaces. Many tables each added to the same fields, so the graph had an edge for each pair of them, with the names of those fields.

**Cause.** A worker made the graph, but the leader unpickled, checked and encoded each of its edges, in one step.

**Fix.** The worker encodes it. The leader sends the bytes in pieces. A graph of over 64 MiB is turned down. By reading, a trace and samples of drops had the same shape, and are now treated alike.

**Test.** `test_a_graph_comes_from_its_worker_as_bytes` and the next two in `tests/p4runtime/test_costly_requests.py`.

**Cost.** That limit is new.
