# A slow step hid a rack's last report

**Seen.** `planted-wan` was run with every kind of fault. A rack buffered packets for 9 s, and was killed and started again during one
step of 8 s. About a hundred of them were in no count.

**Cause.** Losses are read from balances, which only a step takes in. The next step met the new boot. From the old boot's last report it took
the counts, but not the balances. Nor were those saved with the counts during a step, so a new leader lacked them too.

**Fix.** The last report of a boot is taken in whole, before the next. During a step, a balance is saved if it has risen and its node buffers
packets. To save all of them lost: `date_reports` needs what the others had said *before* a rack's report, and later figures would hide losses.

**Test.** `tests/rollout/test_last_reports.py`.

**Cost.** If both the leader and such a rack die in one step, what the rack passed on during that step is counted twice in `switch_failure`.
