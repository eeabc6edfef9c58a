# What a poll costs the leader

**Problem.** While 60 edits roll out at once, check_live.py asks `GET /v1/deployments/NAME` 600 times a
second, each on a new connection. The leader answers on the loop that also runs the rollouts, and must first
confirm with the store that it still leads.

**First guess, and only part of it.** I took the cost to be the sum of every node's packet counts, and shared
one sum among all answers for 0.25 s from the start. Even so, one poller on `kestrel` cost the leader 1,557 µs
of CPU a request, which at 600 a second is most of a core. A profile of the small workload (py-spy) put
building the document at about 5% of the samples. The rest was the store's thread, woken for nearly every
request; FastAPI's layers; and sockets.

**Measured** with `benchmarks/api/api_speed.py`: 60 pollers, 72 switches, SQLite. The variants alternated, four
readings each. The machine was shared, with a load of 33 to 86 on 32 threads, so trust the ratios more than
the figures.

| | µs of the leader's CPU a poll |
|---|---|
| A confirmation starts as soon as the last has ended | 1,040, 1,100, 1,417, 1,193 |
| After a shared confirmation, the next waits 10 ms for more callers | 723, 713, 763, 697 |
| The same, a little later | 820, 790, 757, 757 |
| And the operator's poll skips FastAPI's routing and dependencies (`http/polling.py`) | 563, 570, 630, 563 |

Both stay. Callers could always share a confirmation, but a read of SQLite is over before the next poll comes,
so few did. A fixed pause would have slowed every lone caller, such as the CLI, so only a crowd waits. The
short cut calls the same two functions as the route does, and answers errors with the same handler.

On `kestrel`, with both, a poll cost 1,163 µs at a load of 115. That is no fair comparison with anything above,
and it has not been measured on a quiet machine.

**Not done.** Answering without confirming would be cheaper still, but a paused and deposed leader would then
report an old `version`. A poll still costs far more than it should: at 600 a second, a third of a core or more.
A request that waits until a version is live would remove polling, but existing clients poll.

## Details that api.md leaves out

These hold as of 0.7.0.

### Requests

| request | answer |
|---|---|
| `GET ?until_live=N` | The same, as soon as version N is live at every reachable port, or else after 1 s. With `allow_stale=true` it never waits for counts. While eight or more rollouts are under way, a plain `GET` may also wait for its deployment's flip, for 0.5 s at most. |
