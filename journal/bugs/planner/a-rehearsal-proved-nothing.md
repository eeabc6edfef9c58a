# A rehearsal proved nothing about the planner

**How it showed.** On full links an acknowledged edit now and then waited for ever, with nothing failed: seven simulator
seeds did. Two rounds of patches had each made the rehearsal and the planner agree in one more case.

**Cause.** Only the final routes were stored. Those on the way were found twice by a greedy search, by the rehearsal,
which threw them away, and by the planner, under other loads. Even the paths of register writes and the ways back for
further passes were sought anew each time, and could leave their reservation. And a flip went ahead without a copy whose
switch was slow to drain.

**Fix.** `rollout/schedule.py` has the argument. The rehearsal's routes are stored with each grant, and the next
rehearsal starts from them. Deployments that cannot be on their primary paths rest on them, and the planner falls back
on them. A placement stores its side paths. The schedule's room is not charged as a reservation: each later grant must
come with a schedule of its own for all unfinished rollouts, which keeps out just what a reservation would, unless other
routes serve as well. Others' rollouts used to be rehearsed as all flipped or none, and are now taken in every state at
once. Where links have ample room nothing is stored, and the search is trusted.

**Test.** `tests/rollout/test_schedules.py`, in which the planner's own search always fails, and `python -m
tests.simulator --liveness`, in a third of whose seeds it does. The seven seeds pass, but their histories have shifted.

**Cost.** `tests.simulator.needless 150` gives the same verdicts before and after. An edit that replaces copies in turns
may have to wait for an earlier rollout that needs the same switch. A flip waits up to 30 s, instead of two waves, for a
copy whose switch is still draining. The store has two more tables, which are empty at rest.

On the planted Clos and WAN of `benchmarks.control.churn`, eight drains at rest had the same verdicts before and after.
In two noisy runs of three edits a second on the Clos, the median answer took 0.1 and 0.8 s before, and 0.2 and 2.0 s
after. The median edit was live in 4.5 and 4.2 s before, and in 3.5 and 3.9 s after.

**Found by.** The independent review of rollouts in 0.3.0.
