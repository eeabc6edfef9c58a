# With no secret, HTTP/2 frames killed a node or silenced the leader

**How it showed.** 32 connections of 60 KB killed an endpoint as hung, and 16 MB of empty frames silenced the leader for
12 s and more.

**Cause.** Bytes were bounded, or not at all, while the work is by the frame and by the expanded header. All that had
come was parsed in one turn of the loop.

**Fix.** `wire/http2.py`. Connections take turns, a frame each, for 2 ms of each round of the loop. Headers have 8 KiB,
sent and expanded. A peer that has proved nothing gets 256 frames and 64 KiB read. At the API's port the turns hold for
tenants too.

**Test.** `tests/wire/test_floods.py`.

**Cost.** A call's metadata may have 8 KiB, and not 64.

**Found by.** The independent review of security in 0.3.0.
