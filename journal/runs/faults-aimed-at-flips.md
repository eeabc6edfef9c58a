# Faults aimed at flips and hand-overs

[Terms](../decisions/terms-and-an-arbiter.md) and marks had just replaced the protocols for registers and for their order. A model that had written
neither tried to break them on real processes, with `benchmarks/registers`. The promise check strikes at random, so few of its faults meet a hand-over. This one
follows the leader's store, and strikes as new routes are installed or committed.

**No count was given twice or undone, and no flow was reordered at a register. The rule that a failure costs only 1 s of packets did not hold.**

## What is promised, and how it is judged

The verdicts read only packets and answers. The store serves to aim, and to say where a fault fell.

| promise | check | result |
|---|---|---|
| A packet meets one version, and is otherwise unchanged. | `none_mangled` | held |
| None is duplicated. | `none_duplicated` | held |
| One history: no count is given twice, | `no_count_twice` | held |
| and no packet or reading finds less than was shown before. | `no_count_undone` | held |
| No packet meets a register after a later one of its flow, in any pass or copy. None is counted twice. | `registers_keep_order` | held |
| One failure loses no write, and pauses and cuts never do. A loss is reported. | `lost_writes_take_two_faults` | held |
| A packet is lost only within 1 s of a failure, or with no path. Edits, undos, drains and a paused leader lose none. | `a_failure_costs_a_second` | **broken** |
| `overtaken` hits only packets that were sent within 1 s of a failure. | `overtaken_only_at_failures` | **broken** |
| Each drop is counted. | `drops_are_counted` | held |
| With no failure, no flow is reordered at its port. | `changes_keep_order_at_ports` | held |
| Afterwards edits go live, drains end, and every flow carries packets. | `all_comes_to_rest` | held |

`python -m benchmarks.registers.doctor RECORD` plants 24 lies, and the checks find each.

## The rig

Four machines with switches and one with the control plane are network namespaces. Four deployments have 12 flows each, and count in a cell of each flow and in one that all share:
`plain` in two registers, `chain` in four, `flood` also in egress after a multicast, and `loop` in both of two passes.
A round has edits, undos, or drains of an owner, a standby or an arbiter. Each gets up to three faults, of 0.05 to 6 s: a pause or a kill of a member of the old routes or the new,
a pause of the leader, or a cut of one machine, of two from two, between just two, or one way only.

## Runs

Each is `unshare -n python -m benchmarks.registers RECORD --faults N`, at 400 or 500 packets a second, with one or two clusters on five or six cores of a machine whose load was 60 to 140.
"In a flip" counts the faults that struck while the store showed some deployment with two open generations, or with keepers. "On a member" counts those of them that hit a holder or the arbiter of such a deployment, or cut its machine.

| code | options | seed | faults | pauses and cuts | in a flip | on a member | standby with cells only | packets | lost with a path | `overtaken` beyond 1 s |
|---|---|---|---|---|---|---|---|---|---|---|
| 8ae11cd5 | `--spines 2` | 493951 | 200 | 168 | 157 | 133 | 62 | 468,250 | 21 | 265 |
| 8ae11cd5 | `--spines 2 --aggs --changes 3` | 274226 | 200 | 169 | 181 | 145 | 61 | 371,900 | 146 | 0 |
| 8ae11cd5, starved | `--spines 2 --changes 6` | 592032 | 153 | 122 | 145 | 129 | 86 | 311,776 | 145 | 151 |
| 8ae11cd5, starved | `--aggs --changes 6` | 972978 | 68 | 55 | 63 | 51 | 39 | 159,280 | 1,716 | 86 |
| 8ae11cd5, starved | `--spines 2 --kinds kill` | 151036 | 21 | 0 | 19 | 15 | 8 | 76,756 | 128 | 0 |
| 0e3dabd7 | `--spines 2` | 57283 | 130 | 106 | 115 | 97 | 53 | 292,610 | 11 | 29 |
| 0e3dabd7 | `--spines 2 --aggs --changes 3` | 351185 | 146 | 122 | 133 | 111 | 58 | 288,845 | 32 | 98 |
| ef7f97b7 | `--spines 2 --changes 2` | 38603 | 112 | 101 | 102 | 89 | 33 | 155,005 | 0 | 0 |
| ef7f97b7 | `--spines 2 --aggs --changes 3` | 78179 | 111 | 94 | 102 | 89 | 45 | 185,555 | 3 | 73 |
| 8f0b0152 | `--spines 2 --changes 3` | 244670 | 104 | 88 | 89 | 81 | 41 | 163,570 | 0 | 0 |
| 1a2904a0 | `--spines 2 --changes 3` | 920005 | 55 | 46 | 49 | 45 | 20 | 93,775 | 0 | 0 |
| 1a2904a0 | `--spines 2 --aggs --changes 3` | 50459 | 56 | 47 | 50 | 41 | 23 | 90,035 | 8 | 0 |
| in all | | | 1,356 | 1,118 | 1,205 | 1,026 | 529 | | | |

"Starved" runs shared their cores with other work, so that packets took seconds with no fault. Five short runs before these, of 56 faults, served to mend the tool. They broke the same two checks and no other.

A loss of writes was reported 24 times, each after a kill and a second fault. In two of them counts were really given twice, both in rounds that killed two hosts.

Two more cases were played by hand on 0e3dabd7. An owner was paused with its arbiter, and then one with its standby, and both were given up by a drain that allows drops. Each loss was reported.
In the first the counts went on whole. In the second they began again at 1 after 60 s, and the old cells never showed when their holders woke.

## What broke

| code | fault | what was lost |
|---|---|---|
| 8ae11cd5 | A leaf is paused for 1.2 s, 10 ms after a commit. | Every packet of `loop` for 1.7 s, in all 12 flows, as `overtaken`. It was not seen again after c11b498b, which keeps patience for later passes. |
| 0804f30f, 8ae11cd5, ef7f97b7 | A rack's machine is cut off for 1.4 to 4.7 s, at a commit. | What the rack sent during the cut, as `overtaken` and not as `no_path`. On the first two, also what it sent up to 1.5 s after the healing. |
| 0e3dabd7 | Two machines are cut from each other for 2.4 or 3 s, so that every flow has a path. | Packets of `loop` that were sent up to 3.6 s after the cut, as `overtaken`. The old generation closed long after the next was committed, so the cause may be the 2 s of patience. |
| 8ae11cd5, ef7f97b7 | Two machines are cut from each other, also one way only. | Eleven packets that were sent 1.0 to 1.35 s after the cut, as `switch_failure`. |
| 8ae11cd5 | A machine hears nobody, and its firewall resets connections. | 26 packets that were sent 0.3 to 0.6 s after the healing. The leader committed two more generations without the rack. |

## What this does not show

- After two faults in one round, any flow is taken to have no path while one of them lasts. So the rule of 1 s is judged fully only in rounds with one fault.
- From a kill that is followed by a report of lost writes until the end of its round, that deployment's history is not judged.
- A packet that was sent over 1 s before a failure is excused if one as old was still arriving. That was added after the first starved runs, in which packets took 3 s.
- No rack is killed, no controller writes a cell, the registers are small, and there is one orchestrator. The machine was too busy to judge how soon flows return.

## The promise check

`flows_keep_order` demanded order at ports after a failure, which is no longer promised. It now allows a packet to be passed only within 10 s after a node on its routes has failed or returned.
`drops_have_true_reasons` allows `overtaken` only for packets that were sent within 1 s of such a failure.

`python -m benchmarks.promises examples RECORD --pps 1000 --phases switches together returning --minutes 3 --seed 363023` ran on 53005fbe, on five cores at a load of 130. Of 281,144 packets none was mixed,
duplicated or miscounted at a register, and no acknowledgement or write was lost. **It did not pass:**

| check | what was seen |
|---|---|
| `woken_nodes_carry` | A rack's two switches woke with no leader, after one had left them out. Their packets waited 11.7 s for the next leader. The promises now name that case, and the check does not excuse it. |
| `flows_keep_order` | Seven of those packets were passed as that leader laid routes, 12 s after the switches woke. The new rule was wrong, since a repair needs a leader. It now counts only time under one, and the same record passes. |
| `changes_lose_nothing` | One packet, sent 1.03 s before those switches were paused. |
| `leaders_are_replaced` | 1.14 s after a kill. |
| `copies_return`, a target | Once 58 s. |

With `--machines --minutes 3 --seed 901661` it ran on fc833742, at a load of 50 to 100, with 265,913 packets. The checks of order, registers, losses and their reasons held. **It did not pass either:**

| check | what was seen |
|---|---|
| `leaders_are_replaced` | 3.9 to 5.0 s after each of three cuts. |
| `woken_nodes_carry` | Packets were held up for 1.0 to 6.5 s after a cut had healed. |
| `counts_keep_up` | Deliveries were up to 21 s behind, and the status said so. |
| `writes_end` | Four writes of entries waited 14 to 19 s, in the phase that cuts the control plane off. |
