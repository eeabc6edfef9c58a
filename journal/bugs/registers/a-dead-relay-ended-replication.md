# With no leader, one dead relay ended a register's replication

**Seen.** A check of the fixes for registers killed the one leaf that relayed an owner's writes, with no leader. Other leaves still joined
owner and standby. When the owner was paused 10 s later, 200 writes were lost.

**Cause.** The writes had one route, with no backup. The witness's route was alive all the while, and carried nothing.

**Fix.** The node before a dead link sends `broken` back along the route. The owner then sends its cells by the witness's route: whole, and
then each change, early writes too. An owner that is deposed always sends its last cells that way, since it may not have noticed a break yet
(`forwarding/machine/standbys.py`). To send every write by both routes would have needed twice the reserved capacity, and refused
deployments that fit today.

**Test.** `tests/forwarding/test_standbys.py`, and `test_no_write_is_lost_when_the_owner_is_cut_off_from_its_standby_and_then_from_all` in
`test_machine.py`.

**Cost.** A snapshot at such a break, and writes on capacity that is not reserved until a leader lays new routes.
