# A controller that lost its leader and a switch together never followed a leader again

**Seen.** Found by a model that wrote none of the code. The controllers were paused for 2.5 s while a switch of each restarted. From then on the leader had "0 of 2 controllers", and no repair or rollout went on until they were killed. 0.5.0 has it too.

**Cause.** A `TaskGroup` that is cancelled just as one of its parts fails raises only the failure. The node's driver took that for one more lost connection, and dialled again. The controller follows the next leader only once the last one's drivers have ended.

**Fix.** The driver, and the leader for its controllers, run each attempt through `unless_cancelled`. `Task.cancelling()` was no use, since grpclib cancels a task to end a call, and never takes that back.
The relay's loop has the same shape, though no hang of it is known. There the extra task made an ended stream hold other calls up for longer, which a test forbids, so that was undone.
It was also blamed for reference cycles, wrongly: those came from `PacketOuts`.

**Test.** `tests/control/domain/test_cancelling.py`.

**Cost.** One more task for each connection.
