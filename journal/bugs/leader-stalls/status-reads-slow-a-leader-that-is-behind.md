# Each read of a status worked out every deployment's losses

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** After a switch had died among hundreds of tenants, 60 clients polled their deployments ten times a second. The reads took 88% of the leader's thread, and its steps up to 36 s.

**Cause.** Once a step had run for 3 s, each read asked whether any losses were uncounted, and answered that by going through every damaged generation of every deployment. That slowed the step, which kept the condition true.
The sums of counts did the same walk four times a second.

**Fix.** `Damage` can be asked about one deployment, and a read of one deployment asks only that. `Freshness` dates a stalled planner's losses for each deployment apart, so one tenant's failure no longer withholds another's counts.
A repeated poll among many rollouts is held for 1 s and not 0.5 s, and is still answered as soon as its version is live.

**Test.** `tests/rollout/test_freshness.py`, the last case. The run that showed it was not repeated, since its workload is not ours.

**Cost.** A list of all deployments works out each one's losses at each request, where answers within 0.25 s shared that.
