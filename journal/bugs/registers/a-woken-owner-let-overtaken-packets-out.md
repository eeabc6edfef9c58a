# An owner that woke into a flip let out packets whose writes were lost

**Seen.** A check of the data plane twice saw delivered packets' writes go missing after a pause of their owner, with no leader at the waking, and could not repeat it.
This case was then found by reading and built by hand. It fits, down to the late packets, but those runs kept no record that would prove it. A check of the forwarding fixes then repeated such counts with a pause at a drain's flip.

**Cause.** An owner whose routes to its standby are broken opens its gate if later routes keep it as the owner, with no hand-over. But those may have been laid before
its standby took over. That then [claims them too](a-flip-wiped-what-a-standby-ran.md), and the packets that had waited at the gate left with counts that it had given out again.

**Fix.** They are dropped, as a replaced owner's are, if the later routes have been claimed, or do not reach the standby either, or if the owner has had no receipt since it stood still.

The check's script then still repeated counts, and a trace showed a second cause. Routes that are laid while a woken owner's links are held down may give it only one route to its standby.
At its next pause it took the break for the standby's death, and opened its gate. It now waits 30 ticks for a `Claim`, as [a woken standby](a-frozen-standby-once-repeated-counts.md) does for an `Ahead`.
Once more the trace showed no standstill at all before the break, so a node now also notices one by a tick that is late (`tests/emulator/node/test_waking.py`).
The script had repeated counts in 13 of 152 tries. It then repeated none in 236, of which 10 still reordered a flow at the register.

| option | why it lost |
|---|---|
| Keep them until the later generation has a receipt | That generation's `Run` waits for the old one to close, which waits for them. |

**Test.** `test_an_owner_that_wakes_into_a_flip_lets_nothing_out_that_its_standby_has_overtaken`, the test after it, and `test_so_does_an_owner_wait_to_hear_whether_its_standby_did`, in `tests/forwarding/test_standbys.py`.

**Cost.** An owner that is cut off in a flip drops what waits at its gate, as `switch_failure`, even if its standby has not taken over.
