# Small messages swelled in the leader

**How it showed.** A gNMI Get of 783 KiB silenced the leader for 30 s. Three open subscriptions of 16 MiB took 2 GB, and
one packet-out of empty metadata 1.4 GB.

**Cause.** The prefix was copied for each path. Any message could have 64 MiB, took thirty times that once parsed, and
was kept while its call lasted.

**Fix.** Paths that are deeper than any leaf are passed over, and a subscription keeps nothing. Batches are taken apart
by their lengths, and each part is parsed in its turn (`control/p4runtime/framing.py`). A pipeline config is parsed only
in a worker. An orchestrator that passes calls on counts and queues them as the leader does.

**Test.** `tests/p4runtime/test_costly_requests.py`.

**Cost.** One update may have 2 MiB, a gNMI Get 1 MiB, and any message of a stream or a subscription 128 KiB.

**Found by.** The independent review of security in 0.3.0.
