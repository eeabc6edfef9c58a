# A later crash let allowed drops lose a register

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** Both holders were paused, and the owner was drained with `--allow-drops`. The standby then crashed. The owner woke after 72 s, and a cell of 100 started from zero.

**Cause.** `keep_registers` was checked with the request, and not stored. After 60 s the owner was given up like any switch that is said to be off.

**Fix.** The flag is stored. `giving_up.advance` lets such a request give up no living member of a register, nor the switches of a rack that is one.
To ask only what is at stake after the 60 s would not do: a write-off is final, and the standby may crash a second later.

**Test.** `tests/rollout/test_stakes.py`, with the crash before and after the 60 s.

**Cost.** Without `--off`, a silent member is waited for until new holders have confirmed the cells. Requests that were stored earlier lack the flag, and keep their meaning.
