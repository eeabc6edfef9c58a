# Open: a change of model was refused, and no counts were shown for 14 s

**Seen.** Found by the promise check, once each, at 4af6ae2c on one machine with seed 198929. A change that retired `pod1-leaf1` and gave
`pod1-leaf2` another model got 409, `no_path`, not proven. Later, no status had counts for 14 s beyond what the check excuses.

**Cause.** Untraced. The refusal comes from the trial of restarts, which is new, and may be right.

**Fix.** None tried.

**Test.** None: neither has been repeated.

**Cost.** None.
