# A sixth review of changed tests, and of the arguments for open bugs

A model wrote this review, and none of the changes. It read each change to an existing file in `tests/` and `benchmarks/` since `b093a66b`.
The question was whether each test is as strict as the one that it replaced. Where that was in doubt, the old form was run on the new code, as the rows say. The rest is by reading.

## Looser

| test | what had changed | now |
|---|---|---|
| `rollout/test_crowding.py`, two drains | They had 1.1 s and 1 s to be `ready`, and got 5 s. | The old limits held by luck. On 12 seeds of each, a drain took 0.9 to 1.4 s before the changes, and 1.0 to 1.4 s after them. **Restored** to the slowest of the earlier runs, 1.4 s. The switch must also be claimed at once, and granted within a tick of being free. |
| `store/test_pulse.py`, a loop that spins | It got no pulse, and gets pulses for 15 s of processor time. | **It stays looser**, since [the rule has changed](../bugs/leader-stalls/a-busy-leader-was-deposed.md). The changelog and the known issues say so. Any test that a leader kept its term now misses a shorter stall. |
| `store/test_lost_file.py` | A mark that is cut or deleted in a crash, a key that is damaged in the index, and the bound on the second log's size were gone. | The first two pass on the new code, in 16 cases. **Restored**, all three. The bound is now the log's own limit. |
| `cluster/test_planned_stop.py`, a stop with no leader | An expected failure passes, because the supervisor now starts a leader. A stop in which nobody can lead still loses packets, and had no test left. | **Restored** as an expected failure, with `--no-restart`. |
| `rollout/test_pace.py` | Routes that were laid during an outage no longer count towards the bound. | A new test bounds those too, by the number of turns. |
| `simulator/test_full.py` | One storm had to use a full fabric in three ways. Up to four storms may now do so together. | Only that check of coverage is looser. The first seed is still run, and each storm is held to every promise. The old form passed too, at `f926b555`. |

## As strict, or stricter

| test | why |
|---|---|
| `simulator/outages.py` | Stricter. A loss of power excuses an undone write only if that disk was not waited for. |
| `simulator/test_outages.py`, a log that is wrongly trusted | Every disk counts as stalled there. That is the world of its old form, in which only the missing report can catch the planted fault. Its seeds and message are the same. |
| `emulator/node/test_power_loss.py` | An expected failure passes, with the same assertion. It lifts the limit of 0.5 s on a sync, so it is a test of a disk that works. Two others are of a stalled one. |
| `rollout/test_silent_machines.py`, the expected failure | Its old form passed by luck. The new one also requires that the count never falls. |
| the same, packets with no path | It sends one packet with no path at each tick, and not four to any port. Its allowance is the packets on links, so less other traffic makes that smaller. The old form passes too. |
| `simulator/test_detours.py` | The planted fault is the same, in both places that now check a detour. It does not show that each place alone is caught. |
| `cluster/test_counts_of_a_kill.py` | It waits until the racks are idle before it kills them. A kill between a delivery and its count is promised only `unknown_fate`, so the exact counts that it asserts were wrong for that instant. |
| `cluster/test_register_logs.py`, `test_replacing_backups.py`, `p4runtime/test_listeners.py` | `--no-restart` keeps their fault, a stop with no leader. The assertions are the same. |
| `rollout/test_stops.py` | The same numbers are expected as `no_path`. A new test requires that a switch which did fail is still blamed. |
| `rollout/test_open_losses.py`, a lost shard | Stricter: either shard, with and without a register, the counts, and the return. |
| `rollout/test_open_drains.py`, `test_redundancy.py` | A refusal became a drain that must lose nothing, and the expected failure has the case that is left. The other drain still has 30 s. |
| `place/test_machines.py` | Stricter. Its model walks every pair of ports. |
| `cluster/test_replacing_machines.py`, `writes/test_spent_write_keys.py`, `rollout/test_reverting.py`, `test_doubted_tokens.py` | Expected failures pass. The first two now go through the code that a request takes. |
| `live/test_reshaped_registers.py`, `cluster/test_state_of_schema_4.py` | They have 0.7.0's assertions again, since the warning of a loss of power is gone. |
| `rollout/test_freshness.py`, `test_slow_workers.py`, `control/test_memos.py`, `cluster/test_impostors.py`, `emulator/node/test_weight.py` | They follow changed signatures or files, and keep their cases. |
| `web/test_truthful_page.py` | It drains a leaf's link, and not whichever came first. Its assertions are the same. |
| `conftest.py` | It turns off gRPC's threads in forks, for the tests' own process and its children. In the product only a stock switch's agent uses that library. |
| `benchmarks/creep`, `benchmarks/promises/machines.py` | No rule of a check has changed. The model's nodes no longer report what only 0.7.0's rides need. |

## The arguments

Each says that a bug cannot be mended. Its entry has the argument, and the verdict in full.

| bug | verdict |
|---|---|
| [A parted meter](../decisions/what-no-design-can-avoid.md) | It holds. |
| [A renumbered enum, and a renamed `const`](../bugs/entries-and-cells/an-enum-renumbered-behind-a-const.md) | It holds. For the `const`, the choice is between this bug and a needless refusal. |
| [A whole disk that is set back](../decisions/a-second-sqlite-database.md#what-is-left) | It holds for what is on that disk. |
| [A stalled disk and a loss of power](../decisions/gates-that-wait-for-the-disk.md#the-argument-for-what-is-left) | It holds where the members share one disk, and not on several machines. |
| [A silent standby, and the loss of the other two members](../decisions/two-members-have-each-shown-write.md#a-silent-standby-and-the-loss-of-the-other-two) | It holds only if all else is silent too. |
| [Headers that only some packets gain](../bugs/overload/added-headers-were-not-reserved.md) | It holds only for demands as they are written today. |
| [Other users on loopback](../decisions/other-users.md#who-may-send-on-a-vni) | It holds only without `CAP_NET_ADMIN`. |
| [A register on one machine of several](../bugs/registers/one-crash-undid-writes-where-no-standby-had-room.md) | No proof. |
| [A drain under short terms](../decisions/drains-and-edits-across-leaders.md#terms-that-are-shorter-than-one-try) | No proof. |
| [`waiting` while packets move](../decisions/waiting-and-unknown-packets.md#packets-that-move-between-buffers) | No proof, and none was claimed. |
| [A stock switch's register out of order](../bugs/stock-switches/a-register-can-meet-a-flow-out-of-order.md) | No proof, and none was claimed. |

Two more were not attempted, and have no proof:

- **The queues of a node that restarts late.** To take them back would make a shown loss fall. But its supervisor has their log, and could hand it to the leader before the 4 s end.
- **The meters of a killed switch.** A gate would mend it, at the price of a receipt's delay for each metered packet.
