# The loosened tests of 0.5.0

Between 6592c82d and 25fefe84, 26 tests or verdicts were loosened. A model that had changed none of them reviewed each, so the verdicts are model-labelled.
Where a row says so, the old form was run on the code of f5da5699 or a little later. Paths are in `tests/`, and `verdicts/` is in `benchmarks/promises/`.

Two records of the promise check were made at f5da5699, on three cores of a very busy machine. **A** has 3.5 minutes of failing leaders, switches and racks (seed 763765). **B** has one machine that is wrongly given up.

"Open" means that the old form is back as an expected failure or a verdict that breaks, with a known issue, and the looser one beside it.

| test | loosened in | verdict | what was run, and why |
|---|---|---|---|
| `verdicts/timing.py`, a successor's time | 1b97e09c | **Open** | It is `successors_lead_in_time`. In A, successors took 0.66 s after a kill and 3.82 s after a pause, at the median. The promise is back on the list. |
| `control/test_giving_way.py` | 8ed59db4 | **Open** | The old form fails in both cases, on virtual time. |
| `verdicts/order.py` | bcabd825, ef7f97b7 | **Open** | It is `flips_keep_order`. It blames 741 packets in A and 3,386 in B, where the looser rule blames none. The promise is back on the list. |
| `rollout/test_failures.py`, which switches are paused | 4ecf732f | The old one was wrong | 8 of 12 old cases fail: exactly those that pause two of a register's three members. The third cannot tell that from a partition in which the two go on, so to serve would fork the register. The old victims have a test of their own. |
| `simulator/paths.py`, a copy that may be stale | fc833742, 281dbe7f | The old one was wrong | For the same reason. The excuse needs a holder that is silent and alive. The first 26 seeds pass even without it. |
| `simulator/test_no_leader.py`, a leader amid pauses | b2e88cd3 | **Restored** | All 36 cases pass with no packet `overtaken`. |
| the same file, random pauses and cuts | b2e88cd3 | **Open** | The old form fails in each of its six groups of seeds. |
| `simulator/lasting.py` | b2e88cd3 | As strict | By reading. It still forbids every loss of a packet with a path, and `overtaken` is a count like the others. |
| `forwarding/test_order.py` | 50b40b15 | **Open** | Four tests of order at a port fail in their old form. Those that now expect `overtaken` were left: their old scenes need ranks, which are gone. |
| `simulator/registers.py`, an overloaded link | affaf286, 5d8a1f0d | **Restored** | The excuse is deleted, and seeds 0 to 500 pass. Why 354 passes was not traced, and may be only its changed history. |
| `rollout/test_keepers.py`, paused relays | 84addca9, aa9c67a4 | **Restored** | All eight cases have exact counts. So have the four with traffic under six other seeds. |
| `rollout/test_failures.py`, a killed standby and arbiter | fc4cc9df, c55304af | **Restored** | No packet is lost in the 24 cases. |
| `rollout/test_stops.py`, a packet inside at a restore | 84addca9 | **Open** | It is lost as `switch_failure`, although no switch has failed. |
| `rollout/test_silent_machines.py`, a returning host | debd9e2c | **Open** | The old form passes, but by luck: two of six other seeds lose a packet. The strict test tries up to 24. |
| `rollout/test_stops.py`, a lost store | 01021d15 | **Open** | 0 of 100 lost packets are counted. |
| `verdicts/ages.py` | f892fa1f | **Restored** | Buffered packets now show as `waiting`, so drops can be judged. None breaks the rule in A or B. |
| `verdicts/entries.py`, revisions | 42433c0a | The old one was wrong. Tightened | A revision is promised only to rise. But a read could lie behind the last write's revision and pass, which it now cannot. Run on a made-up record only. |
| `verdicts/`, old versions behind a cut | 791386b8, 7a6aafcc | The old one was wrong | A given-up machine must hold no version back, and nothing can tell it of one. The 5 s after the cut are the check's own figure, and were left. B passes even without the excuse. |
| `verdicts/entries.py`, a controller's wait | 791386b8 | **Restored** | The excuse is deleted. In B no write waited over 4.0 s. It will break where a cut-off rack still reaches a copy, as `docs/entries.md` describes. |
| `simulator/{paths,test_registers}.py`, `rollout/test_keepers.py`, writes that nobody saw | 9c5bb868, c36063b5, d26ca54f | The old ones were wrong | By reading. An isolated owner's unreceipted write cannot reach the standby that must go on, and nobody has seen it. The old `test_registers.py` also excused lost writes that were shown. `test_keepers.py` has exact counts again. |
| `simulator/{verdicts,world}.py` | f62e859c, 5ef373f5, ccfc2644, 7a0311c1, 12ebbb0e, ae289c7c | The old judge was wrong | By reading. Five changes mend which branch is the lost one, or which death or report belongs to it. The first excuses writes whose two copies both died. A loss still needs two lost switches and a report of its own. |
| `control/domain/test_memory.py` | 8ab53886 | As strict for a leak | The old warm-up passed twice of two. It was not restored, since it measures bounded caches as they fill. The limit and the windows are unchanged. |
| `rollout/test_route_entries.py` | 13c69ace | As strict | By reading. The bug was an acknowledged edit that never went live. Each limit from 8 to 12 must now refuse at once, or go live. That 8 and 9 cannot work is not shown. |
| `rollout/test_garbage_collection.py` | dc41f515 | **Restored** | Both 6 of 8 and 12 of 16 must hold, and do. |
| `p4runtime/test_listeners.py` | 17163bac | **Open** | The old form failed in two of three runs, so it is not in the suite. A status takes its queues from the latest state, and its losses from an older sum. |
| `rollout/test_silent_machines.py`, old packets | 500dbe0d | **Restored** | Word for word it fails, but only on packets that arrived within 0.1 s through a host on their own machine. It now judges every packet that was buffered, with and without such a host. Its times are the old ones, which cannot tell a bound of 14 s from one of 10 s. |
| `simulator/test_open_seeds.py` | 70b0a07f | As strict | By reading. A seed whose history has changed tests nothing. The first review names the tests that replaced them. |
| `forwarding/test_standbys.py`, and four deleted files | f826f1bd, 6a70db54, 775bffba, 50b40b15 | The old ones were wrong | By their names and assertions only. A standby that was away cannot know that it missed nothing, and gated packets would show a second history once it has gone on. Three deleted tests are in `test_resuming.py`. The other three tested mechanisms that are gone. |
| `support/p4runtime.py` | 5e24ddce | **Restored** | In a long run, each wait for a message has the ten minutes that the stream had. |
| `rollout/test_pool.py`, `forwarding/test_marks.py` | 72169e15, 6967aa2b | **Restored**, but for the fabric | 5 s passes, and so do 300 packets over five hops. On the old fabric the edit takes one switch from the pool, where the test needs four to begin. |

## Other breaches in the two records

None was traced, and the cores were short. In A, the ledger's rows differed from the check's model after four edits, two unsharded deployments skipped a revision, and 24 packets were lost with no node failed.
Counts were withheld for 6.6 s, and 45 packets were `overtaken` over 1 s after a failure. Both records lost packets after several failures, and held others up after a return. In B, five packets came 21.4 s late, and two ages of counts were 0.1 s too low.
