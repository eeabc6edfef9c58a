# Open: an upgrade reorders the packets for a rack that it restarts

**Seen.** By the promise check. At five of nine restarts of a rack, 511 packets in all were passed by later ones of their flow, by up to 1 s. None was lost. 0.4.0 kept their order.

**Cause.** To its switches, a rack's restart is a failure. They buffer its packets wherever the refusals have reached, and the next generation resumes each lot by a way of its own.
Ranks used to order those as far as the port, and went when [marks](../../decisions/marks.md) came.

**Fix.** None. A `Deliver` for resumed packets, which the port's other one waits for, would put them ahead of the new ones. It would not order the lots among themselves, and would add up to 2 s to some fail-overs. It was not built.

**Test.** `test_a_rack_that_an_upgrade_restarts…` in `tests/rollout/test_open_failures.py` is expected to fail.
