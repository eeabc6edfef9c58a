# Waiting calls stopped their connection

**Seen.** Found by a model that wrote none of the code. Of 64 large batches sent side by side, 8 were answered, and the rest ran to their deadlines.

**Cause.** A call takes its tenant's turn before its request is read, and grpclib returns a connection's window only for what is read. Sixteen waiting calls held the whole window, so those whose turn it was got no bytes. Reading grpclib and h2 showed three more of the kind:

- Sixteen answers that a controller did not read stopped its relay's connection in the other direction. On connections to nodes and to etcd, one unread call could.
- A call that was cancelled before its task had begun kept its stream and its share of the window for good.
- A connection took 100 calls. With 100 streams open, a client kept every further call to itself.

**Fix.** `SharedConnection`, which every gRPC connection now uses, returns the connection's window as bytes arrive. Only a call's own window holds its sender back. A connection takes 320 calls, and a tenant's streams can take only 256 of those. Other calls are bounded by the tenant's queue, as over HTTP: to count them with the streams would have refused a burst that gRPC used to queue in the client.

Two other ways were turned down. To read each request before its turn would let a tenant keep 256 messages of 64 MiB. A larger window for the connection does not hold by itself, since h2 returns it only by halves, and the leak would still have used it up.

**Test.** `tests/wire/test_shared_connections.py`.

**Cost.** A tenant's waiting calls can hold 256 MiB of an orchestrator's memory, where they could hold 64.
