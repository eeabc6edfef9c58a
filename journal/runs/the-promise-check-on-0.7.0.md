# The promise check on 0.7.0

A model that wrote none of the system made these runs, on ten cores of a shared machine. Every seed was fresh, and every run is listed. No rule of the check was loosened.

**No run passed whole.** None lost an acknowledgement, mixed or duplicated a packet, passed a limit, or set a register back unreported. The worst findings were about rows: undos brought deleted rows back in three ways, which are mended.

## The runs

| run | commit, seed | phases | packets | cores busy | held | broken |
|---|---|---|---|---|---|---|
| 1 | b860b839, 644590 | `refits`, `operations`, `stops`, `power`, `lasting`, `overload` | 1,304,733 | 95% of five | 60 | 8 |
| 2 | b860b839, 101574 | `--machines`: `control-cuts`, `cuts`, `given-up`, `lost` | 1,031,773 | 94% of five | 54 | 11 |
| 3 | b860b839, 193204 | as run 2 | 1,246,141 | 58% | 60 | 5 |
| 4 | b860b839, 778503 | a full fabric: `calm`, `control`, `switches`, `together` | 586,797 | 76% | 59 | 6 |
| 5 | 453fe412, 8276 | as run 1 | 1,314,194 | 64% | 66 | 3 |
| 6 | f1b93c80, 606230 | `--large`: `control`, `switches`, `together`, `leaderless`, `returning`, `rides`, `ridden-drains`, `members` | 1,194,281 | 54% | 63 | 3 |
| 7 | f1b93c80, 610122 | a full fabric: `calm`, `control`, `switches`, `rides` | 378,016 | 78% | 60 | 3 |
| 8 | f1b93c80, 862907 | as run 2 | 1,184,954 | 61% | 59 | 6 |
| 9 | 9445f6dc, 46866 | `operations` three times, `refits` | 1,572,564 | 72% | 63 | 3 |

Runs 1 and 2 went side by side, which was a mistake: five cores do not carry a run. Their times prove little. Run 7 is `UNSOUND` in its last phase, where the check aimed a fault at a backup that did not exist, and its lane ended. It now passes over such a ride.

## Bugs

| bug | found by | cause | state |
|---|---|---|---|
| An undo of `restore --only` brought back a row that had been deleted after the restore. | 3 of 10 random trials | To delete a backup's row that the file lacks left no difference from the file, so it was no write. | Mended. 11 more trials held. |
| Behind a pause, an undo brought back a deleted row after an edit with `keep_entries: true`. | Run 6 | [The edit noted the deletion as returned.](../bugs/controllers/a-held-undo-revived-a-deleted-row.md) | Mended |
| Behind a pause, three undos brought back a deleted row after two such edits. | 1 of 48 ledgers | [An undo that passed over a held undo forgot what that had brought back.](../bugs/controllers/an-undo-to-a-passed-over-undo-lacked-its-rows.md) | Mended |
| Behind a pause, undos and an edit with `keep_entries: true` discard a written row that equals an old file's. | 1 of 281 ledgers | As the second, for a row that is no deletion. If a held edit that keeps the entries notes no write at all as returned, the test passes, and 89 ledgers lost no row. But a row that is deleted after that edit has served then comes back (`test_held_undos.py`). The note should count only once the edit has served, which is not built. | Open, with a test. The loss is counted. |
| A table that an overtaken edit removed comes back without its written rows. | Run 2, twice | `carries_writes` stays false after a replacement that never served, although later writes reach the version that serves too. In the second case it was probably worked out just before that replacement flipped, which was not reproduced. | Open, with a test. The loss had been accepted and counted. |
| An upgrade restarted a rack while its deployments rode out a reprogramming. 31 packets waited 3.5 s in the old routes, and were passed. | Run 1 | It had been seen only in the simulator, and with a change of leader. | Mended. Run 9's three upgrades reordered nothing. |
| `waiting` showed 11,752 packets where about 6,300 waited. Another reading lacked 63. | Runs 2, 4, 5 and 8 | By reading: it sums reports that nodes make at different moments, so a backlog that moves is in two or in none. | Open, with a test of the second form |

The trials ran `store restore --only` once or twice among writes, edits, pauses and undos, with a packet every 5 ms. Five kills of the leader were aimed at 25 restores. No pause was lifted, and no packet was lost or met the deployment without its rows.

The ledgers were the check's own `Ledger` and model, with no packets, faults or waits, and with more undos and pauses: 1,924 steps in 150 s. A whole run takes only about 300.
**That is the cheapest way to find these bugs.** The first two deleted rows have one cause: **a deletion is inferred as a difference from a file, and is not recorded**. So it vanishes whenever the file that it is compared with lacks the row, and each mend has covered one such path.

## Known issues and limits that were met

| check | runs | what happened |
|---|---|---|
| `woken_nodes_carry` | 2, 3, 8 | After each of nine cuts in runs 3 and 8, packets waited 1.2 to 4.3 s. In the one that was traced, the leader had laid routes without the machine, and had to lay them again. |
| | 6 | A rack's switches woke with no leader, and its packets waited 12.7 s. |
| | 1 | Two packets waited 1.3 s after a rack's pause, on full cores. Not traced. |
| `counts_keep_up`, `writes_end` | 2, 3, 8 | The control plane lost a machine. Deliveries were up to 20 s late, and the status said so. Writes waited 16 s, and P4Runtime's until the machine was given up. |
| `successors_lead_in_time` | all six on one machine | The wait before a bid is itself the promised 0.3 s and 3.5 s, so the check nearly always breaks. The outer bounds held. |
| `several_failures_cost_a_second` | 2 | 309 packets were lost up to 1.2 s after a machine that had been given up returned. |
| `one_failure_costs_a_second` | 4 | Five packets that were running 4 s late were lost with a switch. |
| `rollouts_end`, `edits_reach_what_they_can`, `counts_are_shown`, `writes_end`, `buffering_ends` | 1, 2 | On full cores the leader's steps were up to 5 s apart. The first three held in the repeats on ten cores. |

## Faults of the check

Each is left as it is, and [listed](../../benchmarks/promises/README.md#where-the-check-is-stricter-than-the-manual). To mend one is to loosen a rule, which needs a second reader.

| check | runs | why the cluster was right |
|---|---|---|
| `ages_are_true`, `counts_keep_up` | 2, 3, 5, 8 | The packets were shown as `waiting`, and the accounts balanced. They waited 14 s for a machine that had been given up, or 4 s at their rack after two switches were killed. |
| `buffering_ends` | 3, 8 | Packets waited at a rack that was cut off, for up to 103 s, and then arrived. In run 8 a leader could reach the rack, and 159 waited up to 23.2 s: that is beyond "about 20 s", and was not traced. |
| `one_failure_costs_a_second`, `drops_have_true_reasons` | 7 | An edit in place had left the serving version one copy of a segment, and that switch was wiped. `no_path` was true. The check took the next version's copy for a path. |
| `operations_end` | 1, 9 | It retired a rack's switch while another lane had drained or killed the other. |
| `entries_follow_their_rules` | 5, 9 | Every row was right. Rows of equal priority that had been written over a held file's kept the order that packets had met, and the model expects another. |

## Full fabrics

The workload was `tasuki workload full-small --family tangled --sram-percent 68 --seed 8123`: ten tenants on 40 switches, beside the check's own. Each pair's demand was raised to at least 1,000 packets a second, of 384 bytes.
[The earlier run](leases-and-windows-from-outside.md#the-promise-check) broke 21 checks with a false demand. With a true one, no packet was passed uncounted, none was `over_demand`, and none took over 17 s.

Edits were made in place: versions went live while their second copies still waited for switches. They lost no packet. But **one failure during such an edit can cost seconds of traffic**, as in run 7, although the deployment has `copies: 2`. `min_copies: 2` is the remedy.

In run 4 rollouts took up to 88 s, and copies 94 s to return. The leaders logged 4,379 solver jobs and 67 slow steps, and events came up to 4.6 s apart. Few drains ended while a switch failed every 10 s.
With fewer edits, in run 7, both checks held.

## Late fixes

- **A barrier on an ended session:** runs 5 and 6 paused switches 21 times, some with no leader. The only flows that waited for a leader were those of the known issue above. The fix's own race was not aimed at.
- **Candidates that depend on each other:** every request was answered, and every edit that fits was accepted, in all nine runs. The record does not show which edits depended on others.

## After the last fixes

| commit | run | result |
|---|---|---|
| 940775a6 | 93 ledgers, and 8 trials of `restore --only` with three kills of the leader | All held. |
| 940775a6, seed 402988 | The first 27 minutes of a soak: the eleven default phases, at 1,000 packets a second | No wrong packet, row or count of a register. A register's owner was paused, and 11 packets were lost that were sent up to 1.11 s later. Racks' switches woke with no leader, and packets waited up to 13.6 s. 44 packets were passed, and counted as `late`, as two switches were killed. The check had not seen either on their routes, which had changed twice since its last reading. |
| the same | The whole soak: 60 minutes, 451 faults and 4.5 million packets | 61 checks held, and 9 broke. No data was lost, and no packet, row or count of a register was wrong. Beyond the row above: eight packets were passed beside a rack's pause, and not counted as `late`. Three edits took up to 93 s beside a change of the fabric. Writes took up to 5.6 s, a successor 0.9 s, copies 40 s and traffic 0.55 s, and one age of counts was too low. The store grew from 12 to 26 MB in the last fifth. None of that is traced. |
| ce258825 | 281 ledgers | 23 differ from the model. |

Those 23 were replayed on both commits. In 16 the cluster has what the restored version showed, with all later writes, and the model does not. Thirteen of these differ between the commits: **the model had the bug that the last mend removed**, and so had hidden it.
One is the open bug above. Three differ in the order of equal priorities, and one by a row in `discarded_rows`. In two, a deletion left no trace beside a file that lacked the row, and an undo gave the restored file's row.

No run with `--machines` was made on these commits, since the soak took the cores.

## `test_silent_machines.py`

**It is not as strict as at 76d0ce9a.** It then required every packet with no path to be shown within 4 s, at every tick. It now lets as many be missing as are on links, for one tick at a time, while routes relocate them.
The manual allows that for packets in flight, but the old assertion fails on this code, by five packets. It is back beside the new one, as an expected failure.

## The list

It had none of this release's features, and now has them as P331 to P359. Twenty of those have no record under load and faults. P138 follows the changelog.
