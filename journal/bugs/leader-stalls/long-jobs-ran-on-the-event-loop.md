# Long jobs ran on the leader's event loop, or swallowed their time limit

**How it showed.** By reading. None of the three was seen on a cluster.

| cause | fix |
|---|---|
| The grant of a switch that fell silent while it was being loaded was rehearsed on the event loop. | A worker rehearses it, in a step that has no repair to send. |
| Routes that the routers failed to find within 5 s were worked out again on the event loop. | A thread works them out, as when no router is idle. |
| A worker's time limit was an ordinary exception. A rehearsal took it for one deployment's fault, and passed the switch. A batch of routes went on with no limit. | The limit is no `Exception`, and becomes an error only at the job's end. |

**Test.** `tests/control/test_long_jobs.py`, and the last of `tests/rollout/test_slow_workers.py`.

**Cost.** A route job that meets a bug is run once more. It still ends on the event loop, where the fault is contained.

**Found by.** A model that wrote none of the code.
