# A dead rack leaked a generation's route entries

**How it showed.** After a rack died, a deployment with 22 of a switch's 48 entries could never flip again.

**Cause.** A closed generation that waits for a rack's last counts has left the switches, and its entries were still
counted.

**Fix.** It keeps its tags, and its entries only on nodes that were out of reach when it closed.

**Test.** `tests/rollout/test_route_entries.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
