# A stranger's junk got a tenant shed

**How it showed.** Two processes flooded an unused VNI, and 60% of a tenant's packets within demand were `fabric_overload`.

**Cause.** Any socket's backlog was reported as the node's, and blamed on the deployments that had packets.

**Fix.** The upcall names the socket. A port's socket limits its own deployment at that endpoint, and the shared one nobody.

**Test.** `test_junk_that_an_endpoint_cannot_keep_up_with_limits_no_tenant` in `tests/emulator/node/test_overload.py`.

**Cost.** None seen.

**Found by.** The independent review of the packet engine in 0.3.0.
