# Open: counts were once repeated after a standby's machine had been frozen

**Seen.** A tester of the receipts saw it once in 109 random faults. The standby's machine was frozen for 3.5 s with the leader paused, just
after a freeze with an edit in it. 190 packets got a count that another had had, and `register_losses` rose. Thirty forced tries did not
repeat it.

**Cause.** Untraced. It may be [the flip that wiped a standby's writes](bug-a-flip-wiped-what-a-standby-ran.md), which was mended
afterwards. Or the woken standby ran its rack's backlog before it had heard that its owner was ahead.

**Fix.** None tried.

**Test.** None.

**Cost.** None.
