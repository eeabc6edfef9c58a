# With no leader, a short pause ended a register's replication

**Seen.** With the orchestrator dead, a standby was paused for 2 s. Then 200 packets were counted, and 10 s later the owner was killed. The next packet got 11, and not 211.
A check of the data plane found it.

**Cause.** A route of register writes that had broken stayed broken until a leader laid new routes. Its standby still stood in.

**Fix.** The standby asks for the cells again, as after a broken hand-over, and the owner's changes go on along the closed route. It takes a change only if it has all
before it, which the stamps show. Otherwise it would have its owner's stamp without its cells, and would turn the next hand-over down.

**Test.** `test_a_standby_follows_its_owner_again_after_each_break_of_their_route` and the next, in `tests/forwarding/test_rebinding.py`.

**Cost.** A snapshot after each break, and five small messages a second each way until a leader lays new routes.
