# Tightening the checks that `waiting` had loosened

Models that reviewed the changed tests found five checks looser than in 0.5.0. All that must differ from 0.5.0 is that a packet which waits for a silent node is shown as `waiting`, and dropped later.

| check | it had come to accept | it now demands |
|---|---|---|
| `benchmarks/promises`, P44 | Any `waiting`, in place of any drop, for 21 s. | Only while a node of the deployment is paused or cut off, and 10 s after. Packets that later arrive are taken off `waiting` first. `waiting` is at most what has neither arrived nor been counted, and is 0 at rest. A deleted deployment gets the same rule. |
| `tests/simulator/lasting.py` | `waiting` for dead nodes. | Such packets are dropped within 5 s. No more wait than may, and none after 20 s. |
| `test_late_counts.py` | Packets that are shown and never dropped. | They are dropped once the step ends. That they are not dropped during it is [an expected failure](../bugs/buffering/a-slow-step-holds-sweeps-back.md) again. |
| `test_short_terms.py` | `overdue` for the true obstacle. | The test of 0.5.0 is back beside the new one, expected to fail as it was. |
| `test_late_packets.py` | Order within each history only. | The check of 0.5.0 as well. In the one test with a replaced owner, it leaves out packets that were never delivered. |
