# Open: failures that still cost packets, or a true reason

A review of the fixes for failures gave each a test that is expected to fail. All are in `tests/rollout/test_open_failures.py`, but the last.

| what | why it is open |
|---|---|
| The first packets to reach a switch with no way on are lost. | It learns of that from them, and the only way back leads through an endpoint, which forwards nothing. |
| Half-processed packets are dropped if their switch has missed a flip. | The old segments may be gone. To keep them, every edit would have to wait for every silent switch. |
| A restarted rack drops the strays of a tenant with `senders`, and any beyond 16 MB. | A stray does not keep its sender's address. Not tried. |
| A rack and one of its switches without power hold `live_version` back. | No message tells that from a cut, behind which they would still run the old version. |
| A paused deployment is not rebuilt in the room of the version that waits. | That version was acknowledged, and must be able to finish. Not tried. |
| A lost stashed clone counts as `program` (`tests/split/test_replication.py`). | It needs a second kind of drop in the splitter, the interpreter and the engine. Not tried. |

**Found by.** A review of the fixes for failures.
