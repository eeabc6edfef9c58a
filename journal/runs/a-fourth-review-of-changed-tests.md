# A fourth review of changed tests, and of the arguments for limits

By a model that wrote none of the changes. It read each changed or removed line of the old files in `tests/` and `benchmarks/`, and of the promises, from 76d0ce9a to d7ee46de.
It ran the old forms of the four most doubtful files against the new code. New files were not reviewed. The verdicts are model-labelled.

## Weaker, and made strict again

| | the change | now |
|---|---|---|
| `rollout/test_returning_machines.py` | The set-up required that a version goes live beside a given-up machine, also on a VNI that had another user. That became an assertion that it does not. | **[A bug](../bugs/operations/a-given-up-rack-holds-a-transferred-vni-back.md)** against P131, with an `xfail`. |
| `verdicts/order.py` | A held-up packet may be passed if it is counted as `late`. The whole run's count was compared, and it is an upper bound, so the surplus of one failure excused the packets of any other. | `late` must rise in the stretch of time in which the packets were held up. Two planted cases pass the first form and fail this one. |
| `simulator/verdicts.py` | One switch's loss of power excused any loss of the writes that it held. | A second switch that held them must have died too. |
| `rollout/test_stops.py` | The `xfail` for packets inside a restore passed because the test now stopped the cluster first. The restore with no leader still fails, and its row had no test left. | Both cases have a test, and the second is an `xfail`. |
| the same | An edit beside a detour could get any answer. | It may get only the new 503 that names the dead switch, besides the old answers. |
| `rollout/test_restores_beside_a_cut.py` | That a deployment does not exist was taken for the refusal of its VNI. | The answer must give that reason. |

## Weaker, with cause

| | the change | why it stands |
|---|---|---|
| `forwarding/test_order.py` | The `xfail` for a fence in a flip now expects the packets out of order, and one `late`. In the test of a restarted rack, the first new routes already resume the buffered packet. | A silent switch hides the packet, so order, no loss and a bounded wait cannot all hold. The count is exact. |
| `rollout/test_waiting_packets.py` | A leaf is paused within the tick of a commit, and not after it. | With the old timing the leaf has already sent its packets on, so the test's premise fails. Without that premise the old form passes. |
| `simulator/nodes.py` | Three in five killed processes now leave their counts. So fewer kills try the case in which counts are lost. | That case is still drawn, and the scenarios of `tests/rollout` keep it for every kill. |
| `simulator/needless.py` | A refusal as `pinned` is no longer called needless. | It is printed as a class of its own, and the `xfail` on needless refusals still fails. |
| `p4runtime/test_side_by_side.py` | The test that a late repeat of a register write is turned down is gone. | No clock ends the register's memory now, and `test_orders.py` and `test_repeats.py` test that. The memory has 16,384 places of each kind. No test has a register that falls out of use and returns. |
| `p4runtime/test_enum_rows.py` | It is gone. Its tests expected refusals, where rows now follow their members. | Its program had a plain enum in 8 bits of a header, which p4c cannot write. Six of its edits were tried again with 32 bits of metadata, and each row followed its member. |
| `cluster/test_replacing_backups.py` | The stored stamp may rise where the cells stay. | The highest stamp wins by design, and the pages must still be equal. |
| `support/programs/replicating.py`, 57b6ced0 | A new comparison with `simple_switch` makes no egress clones where the deparser leaves a header out. | The manual of 0.6.0 listed that difference in `packet_length`. The old cases keep their egress clones. |
| `p4runtime/departures.py` | One more difference from `simple_switch_grpc` is excused. | The manual of 0.6.0 listed it. It matches only a `MODIFY` with no action. |

## As strict, or stricter

| | |
|---|---|
| `simulator/promises.py`, `copies.py`, `control.py` | Stricter. A killed rack excuses wrong counts only if its counts died with it, and a gap no longer excuses them by itself. |
| `simulator/refits.py`, `rollout/test_keepers.py`, 091ab797 | As strict, and stricter. A refitted node gets the counts and the disk that the judge takes it to have. A restore must keep a dead switch's stored counts, where it had to report their loss. |
| `tests/model` | Only additions. A loss of power counts as a loss, and has a planted fault. |
| `p4runtime/{entries_model,held_versions}.py`, `verdicts/ledger.py` | They expect other rows, and tolerate none that they did not. `held_versions.py` has lost its one allowance, and now checks `discarded_rows`. **But the author of the code changed these models, so they are no longer independent of it.** Their new rules were read, and not derived afresh from the manual. |
| `p4runtime/test_{counters,listeners}.py`, `live/test_counts_of_crashes.py`, `rollout/test_{late_counts,two_copies}.py` | Stricter. The old tests of a crash now run with no restart, and new ones require exact counts after a restart. |
| `rollout/test_cells_on_disks.py`, `cluster/test_register_logs.py` | Stricter: no deployment may wait for room in the store. The removed tests were of that wait, and of files that no longer exist. |
| `rollout/test_{partitions,late_ports}.py` | An edit that takes an unreleased VNI is turned down, where it was only not live. |
| `cluster/test_backups.py` | The revision after a restore is 4 and not 1, since no number is given twice. |
| `verdicts/evidence.py` | It caches a list, and computes the same. |
| the rest | Paths, imports, signatures, wording, and limits that were raised on purpose. |

## The stricter checks, tried

- **`late`.** One run of the promise check, of 2.5 minutes on seed 43605, had 28 overtaken packets, and both checks of order held. It had four cores at a load of over 110, and needs seven.
  It broke `several_failures_cost_a_second` with 10 packets, and `woken_nodes_carry` with waits of 14 s. Neither was traced.
- **Loss of power.** 90 fresh seeds of `--outages`, from 7001, gave no false alarm. Seed 7019 broke another check: 102 lost packets were in no count, after two restores between two crashes of every node. That is a known issue now, with an `xfail`.

## The promises' words

- The list no longer forbids every weakening. Only [the guarantees](../../docs/reference/guarantees.md) do. P219 and P320 are stronger, and no other row has changed.
- "A repair's flip is to keep that order too" is gone from `promises.md`. Two kinds of packet may now be passed. P49 still says that no flip reorders a flow, and its check allows both kinds.
- The usual age of counts is 2 to 3.5 s, and was 1.5 to 3.5 s. The old figure left out half a second. The bound of 5 s stands.
- An edit that needs the room of a switch that has been down for 8 s is refused, with that reason. That was a known issue, and is now the stated behaviour.

## Limits

A known issue becomes a limit only if no design could end it. An argument of cost does not count. Each argument came from the author of the code, and this review tried to refute it.

### Arguments that hold

**A machine that is said to be off is only cut off.** In one run the control plane is down, and nobody has said anything. The machine's own traffic has a path, and must flow however long that lasts.
In another the operator has said that it is off, so it holds back no `live_version`. The machine sees the same in both, and serves the old version in both. A lease would mend the second run, and drop every packet in the first.

**A parted meter.** One side gets traffic at the meter's rate. If the other side is idle, all its packets are green by RFC 2698. If that side gets as much, only half may be. The first side cannot tell which.
So each rule is wrong in one case: the full rate passes too much, a share marks conforming packets red, and waiting loses packets that have a path.

**The process at a controller's connection dies.** P4Runtime acknowledges no packet-out and no packet-in. A packet-out in the dead process's socket was seen by no survivor.
A packet-in is counted before or after it is written, and the process can die in between. A relay only moves the question to the relay.

**A rack's address is gone.** Hosts send UDP, and Tasuki neither knows nor configures them. Once the old machine has gone, or another program has the port, none of Tasuki's processes sees those datagrams.

**A stopped cluster's port.** See [its entry](../bugs/access/a-stopped-clusters-port-is-free.md). Plain HTTP on loopback, the same token after a stop, and a stop that ends every process are all promised.

**A rotation that is held up.** It may wait for a machine for ever. So the old token cannot both work until the rotation ends, and end in bounded time.

### Arguments that do not

| known issue | why it stays |
|---|---|
| One machine has every member of a register. | The argument says that only the store is left, and that it needs a leader. But the owner could wait for a receipt from any process on another machine, over the control network. For a loss of power, a sync before each receipt would do. Both only cost time. |
| Counts, counters, packet-ins and digests die with their machine. | Output commit would keep all that a delivered packet has caused, as it does for registers. Only what had not left the machine at all is beyond any design. |
| `entered_or_replicated` | A link could tell its receiver how many of its packets are copies, with no byte in any packet. |
| A stop or a restore with no leader loses the packets inside. | Routes close in-band. They could be flushed with no leader, and no switch need be blamed. |
| Packet-outs that a failing leader had read. | It could store their number sooner than after 2 s. |
| `cpu_unread` after the death of a rack, or of a leader behind a relay. | The process that wrote the packet-ins lives, and knows which it has sent. |
| A rack is moved, and its old machine stays up. | That machine could keep the socket, and pass on or count what comes. |
| The store is lost, and a rack has restarted. | The packets at stake are on routes that were laid after the restart. The nodes live, and could count by generation. |
| A false gap after an unheard restart. | The argument compares two clocks. The rack's old process could instead record that it never had the routes. |
| A write moves a row between steered shards. | A barrier at each such revision would keep the order. |
