# What a guard may conclude

**Problem.** A model that wrote none of the code got four wrong verdicts from guards, each in three runs of three.

| what happened | cause |
|---|---|
| An edit took drops from 0 to 100%, and passed. | The baseline was of whatever served when the request arrived, and had no version number. |
| An undo went back to a version that a guard had rejected. | The choice of the version ignored `is_rejected`. |
| A rack failed, and a good edit was undone. | A node that is known to be down was left out of a reading, which then counted as whole. |
| The state was `undone` while the bad version served behind a pause. | It was stored when the undo was acknowledged. |

**Invariant.** A verdict compares a reading of the edit with a reading of the version that an undo would go back to, under no outage that the second did not have too. Otherwise the guard is `blind`.
`rollout/model/predecessors.py` names that version for both the comparison and the undo.

## Options

They were weighed by reading, and only the chosen ones were built.

| question | option | |
|---|---|---|
| Another version comes to serve before the edit | Refuse a guarded edit during a rollout | It refuses sound input, just when a mend is urgent. |
| | Only say `blind` | On a fast fabric two edits in a row would never be guarded. |
| | **Wait up to 10 s for the rollout, and measure again if another version serves later** | Chosen. `blind` is left for a version that served fewer than 100 packets in under 2 s. |
| A rack fails | Count the fabric's drops as deliveries | TCP stops sending, so the rate still falls. |
| | **Leave out time with a new outage** | Chosen. An outage that the baseline had too does not blind the guard. |
| The undo is held | Store another state, and change it at the resume | A second copy of a fact that the deployment has. |
| | **Derive the state when it is shown** | Chosen. |

## Traffic that ends by itself

Counts cannot tell hosts that have finished from hosts that have given up on mangled packets: both send nothing. So no rule is right for every edit.
But the guard already runs both versions on 2,000 sampled packets. An edit that changes none of them, and no port, cannot have made hosts send less. Its fall is judged by the share of entering packets that are delivered.
An edit that does change packets is still undone if its traffic ends. An experiment could tell (undo, and see whether traffic returns), but only by disturbing what it is to protect.

The old test of a fall used an edit that changed none of its packets, and so asserted this very fault. It now edits a row that its packets meet.

**Cost.** A guarded edit merges its entries once more, for the replay. One that is sent during a rollout is acknowledged up to 10 s later. Neither was timed.

**Tests.** `tests/rollout/test_predecessors.py`, and the guard's tests in `tests/api/test_trials.py`.
