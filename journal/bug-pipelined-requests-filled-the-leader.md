# With no token, pipelined requests filled an orchestrator

**How it showed.** 27 MB of `GET /x` on one connection took the leader to 2 GB.

**Cause.** Uvicorn parses all that it has read into a queue, and reads on after every answer.

**Fix.** Bytes are parsed only until one request has to wait for another, and nothing more is read until those are used
up. Sound pipelining still works. The same flood now adds 1 MB.

**Test.** `tests/wire/test_floods.py`.

**Cost.** None that was measured.
