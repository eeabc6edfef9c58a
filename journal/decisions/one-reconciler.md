# One state machine for the leader

## The problem

The promises held on a roomy Clos, and on other fabrics the leader went wrong. An acknowledged edit was placed again
57 times between two switches that could not be drained. A drain neither ended nor said `blocked`. The simulator had passed
12,000 seeds, because it ran its own copies of admission and upkeep, and never filled a link.

The decisions were in four places: the planner's step, the leader's loop, upkeep and admission. Each had its own timers, and
they talked through stored flags (`stuck_s`, `tried_s`, `blocked_s`). No one of them knew what the others had already tried.

## How to write work that takes several steps

An edit is split, placed, turned back by the gate, placed again, split again with other limits, and stored. With no I/O
allowed, something has to remember where it has got to.

| | for | against |
|---|---|---|
| A record for each edit, with a stage, and a handler for each event | All state is plain data, as in raft. | The order of steps is nowhere to be read. Three nested retries become counters in a record. |
| Keep the coroutines, and give the simulator a fake event loop | The least change. | Nothing stops a decision from doing I/O, and the order of wake-ups is the loop's. |
| **Generators that yield what they wait for** | Reads from top to bottom. Deterministic, and the reconciler sees every wait. | A waiting edit cannot be printed or stored. |

The last was built. Nothing needs to be stored, since an edit that is not yet acknowledged may be forgotten. The planner's step is
a procedure too, so routing side by side is an ordinary job, where it used to be a blocking callback.

## What stayed outside

- **The observer.** Reports are folded in by the shell as they come, and the reconciler is given a snapshot. A step may take a
  second, and counts that are shown must not wait for it.
- **Whether counts may be shown** (`freshness.py`), for the same reason. It has no I/O, and its timers are in the policy.
- **Asking the store before each answer.** A poll would otherwise queue behind a step.

## One pool

There were three: splitters, placers and routers. The reason for three was that an edit must not wait behind a long search, and a
limit on each kind of job gives the same. One difference remains. A process cannot raise its priority again without root, and
repairs wait for routes, so workers that route are never lowered. Each worker has an executor of its own: with a shared one, a
job that ran out of memory failed every other tenant's job too.

## Nothing twice against the same facts

A failed drain, route or move is remembered with a digest of all that it could depend on, and repeated only once that differs.
That alone does not end a loop, because a move that *succeeds* changes the facts. So moves are also counted, and after four
with no new request or failure the deployment is reported as stuck. The memory is not stored. A new leader tries everything once more.

## Losses

There were three mechanisms: the balances of a closed generation, the counts at dead links, and a memory in the leader that kept
the second from going back. There is now one stored figure and one function, which reads the dead links while the generation is open
and the balances after. Either reading alone was ruled out before: the balances come
[too late](counting-at-the-dead-links.md), and dead links cannot see what entered at a dead endpoint.

One thing was given up. A figure that was shown but not yet stored, because the planner had stalled, can fall back if a second
failure makes it unknown again. It returns with the next step.

## What it cost

The simulator takes about 0.6 s for a roomy seed, against 0.5 s. It now also runs the controllers' logic, and waits for 12 s of
stillness twice. Its random draws come in another order, so the four seeds that once broke a promise no longer replay those faults.
