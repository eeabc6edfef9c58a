# Open: a moved rack is not the standby again

**Found by** a tester that wrote none of the code.

**Seen.** 45 s after an idle rack's move, the crash of the holders' machine undid 120 counts.

**Cause.** Routes are laid while the rack counts as leaving, and nothing asks again afterwards.

**Fix.** None has been tried.

**Test.** None yet. It needs a move to a third machine.
