# A review of the fault tests that 0.5.0 changed

**The problem.** A fault test may be replaced only by one as strict. Two protocols were replaced after 6592c82d, and their tests changed with them.

**The method.** Each changed or deleted test was read against the promises, by a model that had written none of the changes. So the verdicts are model-labelled.
The old versions of 56 cases in `tests/rollout` were also run on the new code. 32 passed, which showed that some had been relaxed for nothing.

A test may be weaker where one of these changed the promise:

- **Stale.** A copy of a register that may be stale is not a path, so a minority waits, and then drops and counts.
- **Shown.** Only a write that a delivered packet or an answer has shown must last.
- **Overtaken.** A packet that a later one has passed is dropped at the register, if it was sent within 1 s of a failure.
- **Ports.** After a failure, order at a port is not promised.

| test or checker, in `tests/` | the change | verdict | what was done |
|---|---|---|---|
| `rollout/test_stops.py`, a rack dies unheard after a restore | 100 lost packets had to be counted. Then only `count_gaps` had to rise. | **weaker, with no cause** | Restored. It failed with 0 of 100, so the count from the rack's switches is back. |
| `rollout/test_keepers.py`, relays pause in a hand-over | Exact counts became shown counts, and the pause waited for the catch-up. | **weaker, with no cause** | Both restored. It passes with either timing. |
| `simulator/promises.py`, `_check_registers` | Counts need not run from 1 to *n*, even where nothing failed. | **weaker, with no cause** | Restored for runs with no failure. |
| `forwarding/test_machine.py`, overlapping hand-overs | No stream of a hand-over was left in it. | **weaker, with no cause** | It runs with and without a standby. |
| `forwarding/test_machine.py`, a deletion | One node had to stop probing, and not all. | **weaker, with no cause** | All must, once their routes are removed. |
| `forwarding/test_standbys.py`, overdue receipts | Two steps were swapped, so nothing is overtaken. | weaker: overtaken | Both orders run, each with exact counts. |
| `forwarding/test_standbys.py`, an owner's backlog | Deleted. It lost no packet that went into a paused owner. | weaker: those are within 1 s of the pause | Back. They must be counted, and never leave. |
| `forwarding/test_standbys.py`, the rest | A standby that was away waits. Gated packets are dropped. A test of the field `ahead` is gone. | weaker: stale, shown | |
| `rollout/test_failures.py` | Pauses never take two of a register's three members. 8 of the 12 old cases fail. | weaker: stale | The old victims have a test: no write lost, each loss counted, and flows back 1 s after they wake. |
| `rollout/test_domains.py` | The owner's only way out is no victim. | weaker: stale | That crash has a test: no write is lost. |
| `rollout/test_keepers.py`, the rest | An assertion on entries went, and an xfail. | as strict | The former xfail checks the history too. |
| `rollout/test_edits.py` | A killed host reports no loss of writes. | stricter | |
| `emulator/node/test_waking.py`, the datapath's standstill | Deleted with their mechanism. | as strict: `test_standbys.py` and the simulator check the outcome | |
| `emulator/node/test_{traffic,orders,hostile}.py`, `forwarding/test_rebinding.py`, `place/`, `support/` | Ported to terms. | as strict | |
| `forwarding/test_{order,overtaking}.py`, `rollout/test_order.py` | Late packets are dropped, and ports may reorder. | weaker: overtaken, ports | The numbers dropped are exact. |
| `forwarding/test_{many_ranks,many_resumes,stragglers}.py` | Moved to `test_resuming.py`, or gone with `Stuck`. | as strict | |
| `emulator/node/test_{backlog,stalls}.py`, `rollout/test_shown_counts.py` | Names and signatures. | as strict | |
| `simulator/test_no_leader.py` | `overtaken` counts as a loss. | weaker: overtaken | Its random world does not check the 1 s. `paths.py` does. |
| `simulator/{paths,test_registers}.py` | Only shown writes are owed, and no take-over excuses one. | weaker: shown. Otherwise stricter | |
| `simulator/paths.py`, `_may_be_stale` | A register with two of its three voters out is no path, even if both are dead. | weaker: stale, but too wide | One of the two must be a living holder. Seeds 0 to 99 pass. |
| `cluster/test_lone_registers.py` | A third switch keeps the cells, and no loss is reported. | stricter, but the store no longer stood in with two copies | That case is in `rollout/test_lone_holders.py`. |
| `emulator/node/test_grown.py` | It waits for the cut before it lays new routes. | as strict: a leader lays such routes again, and its rig has none | |
| `p4runtime/test_listeners.py`, a dead switch | The queue may show as empty before its digests show as lost. | weaker: counts may be 5 s behind | |
| `cluster/test_up.py` | A stop with a paused leader succeeds. | stricter | |
| `simulator/verdicts.py`, dating | A branch counts from when it was first shown. | right: shown | |
| `simulator/verdicts.py`, a second failure | Any earlier failure excused a killed holder's writes. | too lax | It must begin before the first lost write was shown, or kill another holder. It may still be far from the register. |
| `simulator/world.py`, reports | A report before a register's first write was ignored. Seeds 1011 and 1092 of `--stops` failed. | the judge was wrong | Such a report counts, and still excuses only one loss. |
| `simulator/verdicts.py`, fencing | A switch that was given up, served again and was given up again was called unfenced. Seed 1001799 of `--registers` failed at 482c5618. | the judge was wrong | A giving up counts only for writes that go on from the old cells. It excuses no later loss either. |
| `rollout/test_garbage_collection.py` | 6 of 8 storms had to collect, and now 12 of 16. | as strict | Of seeds 0 to 47, 43 collect at 6592c82d and 45 now. So it had failed by chance. Twice as many storms must keep the promises. |
| `rollout/test_route_entries.py` | An xfail at 8 entries passes at 10. | as strict: 8 is now refused, not stuck | 8 and 9 must be refused, and 10 to 12 go live. |
| `rollout/test_lone_holders.py` | An xfail waited for a lone owner, which no longer occurs. | stricter | |
| `rollout/test_stop_behind_a_queue.py` | Two xfails were rewritten. One now waits until packets are buffered. | as strict, but for that timing | The old timing has a test again. |
| `rollout/test_stops.py`, a lost store | An xfail asks for `count_gaps`. | weaker: a count that cannot be known says so | |
| `simulator/stops.py` | A restore gives every holder up, and stopped nodes must be empty. | stricter | |
| `p4runtime/test_{fetching,packets,side_by_side}.py`, `emulator/node/test_cpu_ports.py` | Tests of loans became tests of the queue, on real processes too. | as strict | The bound on a wait for a controller is now in bytes, not seconds. |
| `p4runtime/test_{leader_changes,costly_requests}.py` | An xfail went. A huge prefix is refused. | as strict | |
| `control/test_{builds,submitting,forgetting}.py`, `emulator/engine/test_state.py`, `benchmarks/promises/verdicts/ledger.py` | Edits keep cells and rows. Shims became migrations. | as strict, for the new rules | The ledger takes the order among rows of older files from what it reads. That is left open. |
| `benchmarks/promises/verdicts/{order,packets}.py` | A port may reorder for 10 s under a leader after a failure or a return. `overtaken` is a true reason only within 1 s. | weaker: ports | |

## Four seeds that had stopped failing

They passed only because their histories had changed. Each was replayed at 6592c82d and, unless a test had it, built by hand. The file of seeds is gone.

| seed | what it showed | on the new code | test, in `tests/rollout/` |
|---|---|---|---|
| `--paths` 4200220 | Routes were laid in a cut, and would drop what a draining switch had buffered. The leader died. Its successor committed them 2.5 s after the cut had healed. | Still there: 20 of 20 packets lost. **Mended:** such routes are laid again once anything that they did without is back. | `test_dead_links.py` |
| `--paths` 4200383 | One link of a switch healed while its others stayed cut. Packets went in for the 0.9 s before it knew. | [Known](../bugs/buffering/failures-that-still-cost-packets.md), and counted. | `test_open_failures.py`, an xfail |
| `--lasting` 4200402, 4200636 | A register's only living holder is cut off, and no edit goes live. | [Still there](../bugs/registers/flows-wait-for-a-hidden-owner.md). It goes live, with every write, once the cut heals. | `test_open_failures.py`, an xfail |

A first guess for 4200220 drained the switch for maintenance, and passed: that drain lets packets wait. Only a drain for reprogramming drops them.

Seeds from 4200000 of `--paths` were also run at f84a6bd4, and stopped after about 200. Four failed:

| seed | cause |
|---|---|
| 4200009 | Two packets were `overtaken` that were sent 1.1 and 1.2 s after the second of two failures. A known issue. |
| 4200077 | A cut healed with no leader, and the rack's routes had no copy. A known issue. |
| 4200093 | An owner and its arbiter were silent. The checker then knew of no majority, and took the standby for a path. |
| 4200195 | It passes since the fix for 4200220. It was not traced. |
