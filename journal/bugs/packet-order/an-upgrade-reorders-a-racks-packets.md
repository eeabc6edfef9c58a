# An upgrade reordered the packets for a rack that it restarted

**Seen.** By the promise check. At five of nine restarts of a rack, 511 packets in all were passed by later ones of their flow, by up to 1 s. None was lost. 0.4.0 kept their order.

**Cause.** To its switches, a rack's restart is a failure. They buffered its packets wherever the refusals had reached, and the next generation resumed each lot by a way of its own.
Ranks used to order those as far as the port, and went when [marks](../../decisions/marks.md) came.

Reading showed a second way. A rack that leaves delivers all that it holds, so a flip must not be under way then. One could begin after the order to restart, or outlast the 15 s for which that order waited.

**Fix.** [The packets wait in one place, and have a `Deliver` of their own](../../decisions/order-at-a-port.md). The order waits for any flip whose nodes are in reach, and no routes are laid from the order on.

**Test.** `test_a_rack_that_an_upgrade_restarts…` in `tests/rollout/test_open_failures.py`, the last two tests of `tests/rollout/test_port_order.py`, and the simulator's `--ports`.
On real processes, with 2,000 packets a second through `tasuki upgrade`, 0.5.0 reordered the flow in two of three runs, and the fix in none of three.

**Cost.** Rollouts, and repairs of the rack's deployments, also wait from the order until the rack has left, which is about 1 s. Packets for a rack that has lost all its links wait on its switches, and die if those do.
