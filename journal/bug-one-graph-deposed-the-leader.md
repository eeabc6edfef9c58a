# One graph deposed the leader

**Seen.** Found by a tester of the clients' interfaces. Some hundreds of tables each added to one field, so the graph had an edge for each pair of them.

**Cause.** A worker made the graph, but the leader unpickled, checked and encoded each of its edges, in one step.

**Fix.** The worker encodes it. The leader sends the bytes in pieces.

**Test.** `test_a_graph_comes_from_its_worker_as_bytes` in `tests/p4runtime/test_costly_requests.py`.

**Cost.** None.
