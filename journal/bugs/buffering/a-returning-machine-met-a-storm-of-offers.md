# A machine that returned met a storm of offers

**Found by** a model that wrote none of the code, on eleven machines. Traced in [later runs](../../runs/a-machine-that-is-away.md).

**How it showed.** Flows returned 12 s after a cut had ended. The machine's 260 nodes took 3.4 to 5.2 s to be heard again, and it was 94% busy.

**Cause.** Each silent node was offered to other controllers, in case only its own could not reach it. So when the cut ended, several controllers dialled every node at once.
The nodes then returned in waves, and the leader sought routes after each wave, through the few switches that were back.

**Fix.** A wholly silent machine has one node offered at a time. The others are offered only once nodes have stopped returning (`control/domain/assignments.py`). A machine that is half back gets no routes until then either (`rollout/routing/returning_machines.py`). The nodes are now back in 0.7 to 1.9 s.

**Test.** `tests/control/domain/test_silent_machines.py`, and the first three of `tests/rollout/test_absent_machines.py`.

**Cost.** [See the decision](../../decisions/a-machine-that-returns.md).
