# The documents, held against the product

A reading of 0.5.0 (25fefe84) found 46 disagreements between documents (D), 27 promises that had become weaker (W), and 33 places that allow less than the operator asked (L).
A model that wrote none of the code settled each before 0.6.0. *Shown by* names a file of `tests/` that was run whole, and passed or failed as expected. **Read** means that only documents or code were read.
*Open* means that the promise stands, and [known-issues.md](../../docs/reference/known-issues.md) names the miss. No cluster was driven by hand, and nothing was measured again.

| id | about | outcome | shown by |
|---|---|---|---|
| D1 | A drain gives a register up | Fixed: that takes `--off`. | `cluster/test_giving_up.py` |
| D2, W6 | One crash undoes writes | Fixed for a lone owner. Open where one machine has every keeper. P112 covers shown writes, and more faults than its old words. | `rollout/test_two_copies.py`, `test_idle_rack_as_standby.py` |
| D3 | A controller's register write | The page was stale, and is corrected. | read |
| D4, D5 | Edits lose cells or rows | Fixed: refused as `data_loss` unless accepted. Some widening of a sharded register is refused, which loses nothing. | `control/test_submitting.py` |
| D6, W7 | An undo keeps written rows | Design: the file is the old one, and P65 has the rows. | read |
| D7, W20, L7 | A given-up machine's old version | Open, newly listed. | `rollout/test_open_promises.py` |
| D8, D9, W21, L15 | 202 and `--wait` beside cut-off ports | Design (P129, P130): the answer names the ports. `commands` now says so. | `rollout/test_silent_machines.py`; the commands: read |
| D10 | Notes in runtime files | Design: the tutorials' format has them (P302). Other unknown keys are errors. | `inputs/test_runtime_files.py` |
| D11, D12, W22 | A rack's address changes | Open, newly listed. | read |
| D13, W23 | Bytes rise | No move raises them, and `placement` has those words back. Mending a wrong split may, and is no move. | `rollout/test_splitting_again.py`, `test_outdated_splits.py` |
| D14 | A detour overloads a link | A drain that needs one is blocked. `placement` now says so. | `rollout/test_full_links.py` |
| D15, W16, L20, L28 | Losses after the first second | Open. | `rollout/test_open_failures.py`, `test_late_packets.py` |
| D16 | The README blamed only cuts | Corrected earlier. | read |
| D17, L32 | Capacity for a domain's backups | Open, moved from the limits. | read |
| D18 | A woken node with no leader | Open. | `rollout/test_returning.py` |
| D19 | Other counts that are too high | A VNI's last user is open. So is `cpu_unread`, newly listed. | read |
| D20, W5, W12, L25 | Uncounted packets | Open. "Never too low" is back, and P126 calls the gap a miss. | `rollout/test_stops.py` |
| D21, W9 | Counts in a cut | Open. The old words are back. | read |
| D22 | No sweep out of reach | Such packets are counted late, as in D21. A slow step is open too. | `rollout/test_late_counts.py` |
| D23, W3, W18 | Order | P49 has its words back. Upgrades are fixed. Repairs are open, and so are the 2 s and steered shards, newly listed. | `forwarding/test_order.py`, `rollout/test_order.py`; the last two: read |
| D24 | A drain that never ends | Fixed: `blocked` as `overdue`. | `rollout/test_short_terms.py` |
| D25 | An upgrade's packets | P80 is now as strong as P231. | read |
| D26, W26 | A stop drops after 5 s | Packets outlasted a pause of 12 s in a simulated stop. With no leader a stop keeps registers, and loses the packets inside: open, newly listed. | `rollout/test_stop_behind_a_queue.py`; no leader: read |
| D27 | A frame that grows | It gets ICMP. Open after a rack's crash. | `emulator/node/test_grown.py` |
| D28, L16 | One copy is left | Design for a drain (P138, P179). Open after a failure. | read |
| D29 | Headers with no room | Open. | `place/test_growth.py` |
| D30, L29 | `place` ends late | Open, newly listed. | one test of `offline/test_place_command.py` |
| D31 | 4,096 keys | The tenant with most loses its oldest, for P86. `promises` now says so. | read |
| D32 | Repeats | P6 holds with a key, but not for `POST …/packets`, as `api` says. | read |
| D33, W24, L8 | Meters in a partition | Open, newly listed. | read |
| D34 | Writes get 503 | Open. | `rollout/test_open_waits.py` |
| D35 | One tenant stalls another | Open. The large file is moved from the limits. | read |
| D36 | A controller's 30 s | Open, newly listed. | read |
| D37 | Queues | 16 MB is a limit (P72). Their loss after 4 s is open, moved from the limits. | one test of `p4runtime/test_listeners.py` |
| D38 | Other users | `connect` is fixed. A stopped cluster's port is open. | read |
| D39 | Stock `simple_switch` | It makes no copy or further pass, against P98. `compiler` now lists that. | read |
| D40 | Earlier stores | [Checked separately](opening-the-state-of-earlier-releases.md). | read |
| D41, W1 | A successor's time | P90 has its words back, and is open. 1.5 s is sooner than promised. | `control/test_giving_way.py` |
| D42, W8 | The list's history and marks | The list now points here, and to the known issues. | read |
| D43, L31 | A drain at 80% | Both were seen. `capacity` now says so. | read |
| D44 | Figures | Different runs, as `large-tables` now says. `limits` has 1.2 million. | read |
| D45, L1 | The README's list | Extended. SQLite's damaged log is a disk's fault, is never silent, and is now among the limits. | `store/test_lost_file.py` |
| D46 | "Any controller" | The README now names `simple_switch_grpc`, as P250 does. | read |
| W2 | P91 | The old words are back. | read |
| W4 | P45 | The old words are back. Open, newly listed. | one test of `rollout/test_unheard_copiers.py` |
| W10 | The age of counts | Fixed, if one of a rack's last 16 reports was prompt. | read |
| W11, L27 | `switch_failure` too high | `unknown_fate` bounds it. P42 allows it. | read |
| W13, L5 | A rollout's schedule | The old words are back. Waits after failures are open. | `rollout/test_schedules.py`, `test_deadlocks.py` |
| W14 | `no_path` beside a silent machine | Open, newly listed. Not reproduced. | read |
| W15, L17 | The reserve | Design (P137), and `reserve_percent: 0` ends it. Needless refusals are open. | read |
| W17, L22 | A stale copy is no path | Design: P112 needs it. | read |
| W19, L19 | 7.2 s | Open, moved from the limits. | one test of `emulator/node/test_greeting.py` |
| W25 | Late idle time-outs | A figure. P73 is unchanged. | read |
| W27, L21, L33 | 3 million packets a second | Open, moved from the limits. | read |
| L6 | A wrong split serves | Fixed behind a pause. Open where nothing fits. | `rollout/test_outdated_splits.py` |
| L9 | A standby's SRAM | Fixed. Capacity for its writes, and an arbiter's, is open, moved from the limits. | read; `rollout/test_open_promises.py` |
| L2 to L4, L10 to L14, L18, L23, L24, L26, L30 | | Unchanged: they stay as the documents state them. | read |

## Known issues that cec82912 renamed as limits

Four are known issues again: a tenant too large for its machine, 3 million packets a second, the 7.2 s, and other tenants' waits beside a large file.
The others stay limits, since they quote a speed or a size that no promise covers, or a drain that is rightly `blocked` (P180).

## Promises that 0.6.0 reworded

| | as strong as in 0.5.0? |
|---|---|
| P65 | Stronger: rows whose table goes used to be discarded, and the edit is now refused. |
| P81 | **No.** "Not after" is stronger, but the old token can now end before the rotation does. The old words are back, and the miss is listed. |
| P258 | Yes. The second copy may be on the arbiter, and an answer still waits for two. |
| P269 | Changed, and not weaker: over HTTP a modified row now keeps its rates. The changelog has the step to take. |
