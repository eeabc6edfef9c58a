# A leader that was only busy was deposed

**Found by** a model that wrote none of the code.

**How it showed.** While 600 unequal tenants were deployed, with no fault, the leader wrote no heartbeat for 5.6 s and was replaced. On 0.5.0 a leader had twice stood still for 6 to 7 s, and that was never traced.

**Cause.** The [pulse](../../decisions/a-pulse-for-a-starved-leader.md) vouched only for a leader that lacked a core. It gave up after one second of the leader's own work, and it was a thread, so it stood still in any long call in C.
Two things keep the thread for longer. One is [reads of the status](status-reads-slow-a-leader-that-is-behind.md). The other is a full collection of garbage, which is due whenever the heap has doubled:
in a model of that workload it took **7.3 s** at 360 tenants (22 million blocks), and 2.9 to 4.5 s at 420 once [routes had been made smaller](../../runs/where-the-time-goes-among-600-unequal-tenants.md). Which of the two deposed that leader is not known.

**Fix.** The pulse is a process of its own, one for each orchestrator of a cluster that has several. It reads the head key, and the state of its parent's main thread in `/proc`, so it needs nothing of the leader.
It vouches for a thread that runs or waits for a core, whatever the thread is running.

| option | verdict |
|---|---|
| A thread, with a higher limit | It cannot run during a collection. |
| A thread that tells a busy loop from a stuck one by the current task | The same, and one callback of 4 s would still depose. |
| The store's proxy as the pulse | One process fewer, but SQLite has no proxy, so there would be two ways. |
| A process | Chosen. |

**Test.** `tests/store/test_pulse.py`. Its case of a loop that spins has changed, with the rule: it expected no pulse, and now expects pulses to end after 15 s of processor time.

**Cost.** Nothing but its length tells an endless loop from long work. So a leader that *spins* is replaced after about 18 s, where it was after 3.5. One that is blocked, paused, dead or cut off is replaced as soon as before.
Each orchestrator has one more small process, which reads one key four times a second.

Checked by a model that did not write it: **the test is looser** for a loop that spins, and as strict for the rest. That only its length tells such a loop from long work holds for a watcher that sees only processor time. One that saw a count of finished steps and collections could tell more.

**Not mended.** The full collection still stops the leader for those seconds, once or twice while hundreds of tenants arrive, and then every 10 to 20 minutes.

**On a real cluster** with etcd, a leader that was made to spend 11 s in one call in C kept its term. Paused afterwards, it was replaced in 3.5 s. That is one run, on a build with a signal handler added for it.
