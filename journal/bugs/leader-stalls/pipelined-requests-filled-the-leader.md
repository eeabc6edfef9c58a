# With no token, pipelined requests filled an orchestrator

**How it showed.** 27 MB of `GET /x` on one connection took the leader to 2 GB.

**Cause.** Uvicorn parses all that it has read into a queue, and reads on after every answer.

**Fix.** Bytes are parsed only until one request has to wait for another, and nothing more is read until those are used
up. Sound pipelining still works. The same flood now adds 1 MB.

After that, 1,500 connections with bodies of one-byte chunks, with 15,000 headers each, or asking for `/openapi.json` still
silenced the leader for 8 s, and the headers took 3 GB. So HTTP/1.1 now takes the same turns as HTTP/2
(`wire/turns.py`), a request may have 128 headers, and the API's description is encoded once. The loop accepted one
connection in each round, which kept newcomers waiting behind a crowd, so the API now has a `Listener` as nodes do.

**Test.** `tests/wire/test_floods.py`.

**Cost.** None that was measured.

**Found by.** The independent review of security in 0.3.0.
