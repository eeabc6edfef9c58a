# A write that hung its switches was fed to them again after each restart

**Found by** a model that wrote none of the code.

**How it showed.** One tenant's write hung shared switches, which ended themselves, restarted and were fed it again, without end. Another tenant lost most of its packets.
That write is now refused, and no other is known. In the simulator, switches that die of every write went on dying.

**Cause.** The leader repeated a feed every 0.25 s, whatever had come of it.

**Fix.** If switches restart twice in a row with records that no copy has applied, those records wait for 10 s, then a minute, ten minutes and an hour.
The deployment counts as failing meanwhile, so nobody's drain or edit waits for it in silence. A feed that only fails is repeated ever later, up to every 4 s.

**What was weighed.** To give the write up would lose it, and it is durable. To count each switch's death would hold back a sound write after one machine's crash.

**What it leaves.** The offender's deployment has no routes while it waits. A new leader or a new version starts the count afresh.

**Test.** The last three in `tests/writes/test_failing_feeds.py`.

**Cost.** If every copy of a segment crashes twice in a row while it is fed the same sound write, the deployment waits 10 s longer.
