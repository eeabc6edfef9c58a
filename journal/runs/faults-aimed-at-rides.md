# Faults aimed at rides and rings

A model that wrote none of the code checked what changed after 9e182ba7: rides, shared rings, the machine's loader, the store's proxy, and counts in `/dev/shm`.
All runs had four cores that full test runs shared, at a load of 50 to 160 on 32. So no time here says much about the system.

## What is promised

| about | promise | check |
|---|---|---|
| A ride with no failure | Nothing is lost or reordered (G5, G14). | `changes_lose_nothing`, `flips_keep_order`, `registers_keep_count` |
| A failure during a ride | Packets wait until a leader lays routes. Only those of the first second are lost, and no shown write (G5, G7). | `one_failure_costs_a_second`, `one_failure_undoes_no_write` |
| A drain that is granted on backups | The switch can be powered off at once (G17). | `drained_may_go_off` |
| A host that returns | It has every answered write before it takes a packet (G2, G16). | `writes_are_whole`, `writes_are_live` |
| Rings | No packet is mangled or doubled, and each loss is counted (G5, G13). | the flood, below |
| The loader, the proxy and a takeover | Their loss drops nothing, and undoes nothing that was answered (G1, G5, G6). | `changes_lose_nothing`, `acknowledgements_last`, `writes_last` |
| Counts and witnesses | The killing of every process loses no register write, and no count falls (G7, G9). | the phase `power` |

## What was found

| seen | cause | outcome |
|---|---|---|
| A register's member was out, and one relay of the other stream was killed. Its flows stopped for 16 s, until the owner's crash took 1,845 packets. In the simulator they never went on. | A planned barrier waited at the owner's gate, which opens only after the barrier's source has closed. The tests had killed only members. | Mended for the arbiter's outage, which is what the simulator showed. The real case had the standby leaving, and no later run met that again with a relay. |
| A host was drained on backups, the other was killed, and the leader was away for over 8 s. All buffered packets were dropped, 0.3 s before the flip to a loaded copy. | Packets waited for a copy that was being loaded, and not for one that was loaded already. | Mended in `buffering.py`. |
| The same drain, an edit and one kill dropped packets until the edit flipped, with a leader throughout. 2 of 50 random draws showed it, and neither did without rides. | The edit took the place of the move. | A drain takes a host only after its successor has taken over. |
| G5 said that a failure beside a ride costs only time. | With no leader the ride never ends, and the buffer does. | G5 says so, and it is a known issue. |

A first mend of the barrier timed it out at its source, on any refusal after a commit. It passed too, and gave way to one at the gate, where the cause is.

## The runs

`python -m benchmarks.promises examples`, at 1,500 packets a second. No run mixed, doubled or made up a packet, left a loss uncounted, or undid a shown write or an answer.

| commit, seed | phases | packets | broken |
|---|---|---|---|
| c582bb12, 453563 | the usual, but `lasting` and `overload` | 982,622 | Successors led up to 0.55 s late. Two packets were lost that were sent 1.1 s into a pause. |
| after 38afd14f, 826603 | `rides`, `ridden-drains`: 48 faults | 694,317 | The stall above. Eleven packets were over 1 s on their way when a switch died. Some waited 1.8 s after a return, and a write 5.5 s. The entries' case, below. |
| with the first mend, 898508 | `members`, `ridden-drains`: 9 faults | 245,693 | 195 packets were up to 2.2 s on their way when their register's owner died. Three writes waited up to 5.7 s. |
| with both mends, 334404 | `members`, `ridden-drains`, `overload`: 21 faults | 761,939 | Writes waited up to 9.4 s, and a successor 3.5 s after a kill. An age was 0.9 s too low. Nine packet-ins had not arrived when their controller left. None of these was traced. |

The entries' case: behind a pause, `keep_entries: false` discarded a table's written rows and counted them. After the resumption, and before any flip, an edit with `keep_entries: true`
did not bring them back, and the check's model expects that it does. The rule (`carries_writes`) is as in 0.6.0, and the manual can be read either way.

**The flood** was a script of its own, which is not kept. It sent 20,000 frames a second of up to 1,400 bytes, each with its own payload, through one program with a register and one without.
For 150 s it paused a switch or a rack for 0.3 to 2.5 s, and then woke it, killed it, or killed its sender. Of 3,074,750 packets none was mangled, doubled or reordered, and no count slipped.
The 11,346 that were lost were counted exactly, and were all sent within 0.4 s of a pause or a kill. Only one fault lost more than a ring holds, since a sender soon stops trusting a silent neighbour.

The same script then aimed 27 kills and pauses at a register's relays and members, while one member rode an outage out: the arbiter 23 times, and the owner four times. Of 1,155,800 packets
none was mangled or doubled, no count slipped, and the losses and the passed packets were counted exactly. Packets waited at most 3.1 s, but for 8.5 and 11.7 s after two failures of a holder, on the fullest cores.
So `rides_out_with_registers` stays on. Holders' rides are rare, and have had few real faults.

## The tests that were changed

| test | verdict |
|---|---|
| `test_time.py`, `test_reconciler.py`, `test_register_log.py`, `test_last_counts.py`, `kill_everything`, `test_loader_faults.py` | As strict. The slow leader has the same three delays. |
| `test_giving_way.py`, `test_late_packets.py`, `test_outbox.py`, `test_rolled_back_disks.py` | Stricter: expected failures now pass. |
| `test_submitting.py` | A stale record now meets only a dry merge, since no real one can be given it. |
| `test_shown_counts.py` | It waits 1 s more before its fault. Without that the age is 22 s and not 20, which errs on the safe side. |
| `test_drain_plan.py`, `test_lone_holders.py` | They had turned rides off, so three fault tests no longer met the default. Those now run both ways. |
| `test_keepers.py` | Its pause of an owner turns rides off, and fails with them: two writes that no packet had shown are undone. G7 allows that, and the test with rides asks only for G7. |
| `p4/test_types.py` | An expected failure became a proof that the two JSON files are equal. The argument in `limits.md` holds, and its third case has no test. |

The argument about packet-outs shows that their number cannot be known, and not that their loss must be silent. That is now a known issue.

The generator's change sends the same packets at the same mean size. It only keeps a late sender within its declared demand, so figures of excess from before it are not comparable.
