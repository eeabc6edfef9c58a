# In a partition, owner and standby both ran

**Seen.** The promise check at 670c1c1 cut an owner off together with its sending rack, twice. The owner went on running that rack's
packets, even for a second after the healing, and 412 and 903 writes were undone. `register_losses` had risen before most of them.

**Cause.** The owner went on without a silent standby, and the standby stood in for a silent owner. Neither looked at where their routes had
broken.

**Fix.** The relays of the two routes are the third party that a majority needs. They tell each end how far off the break is. A holder goes
on only if both routes are whole up to the other's own links. Any one failure still stops nothing, and the condition cannot hold for both.
The other buffers its packets, unrun, and the next owner runs them. [What is left](a-cut-off-standby-lacks-writes.md) is the time that
it takes to notice a cut, and a leader that overrules the two.

**Test.** Three in `tests/forwarding/test_standbys.py`, and `test_an_owner_that_is_cut_off_with_a_rack_writes_nothing_that_is_lost` in
`tests/rollout/test_keepers.py`.

**Cost.** If a holder and a relay have both failed, the register's packets are buffered until one returns or a leader has laid new routes.
They used to go on at once.

**Checked.** Two runs of the promise check on several machines, at 75cdd30, had 13 cuts between machines, and `registers_keep_count` and `registers_read_true` held. In one cut the leader still heard
an owner that the other machines could not reach. Its deployment lost 581 packets in 6 s, which the check calls packets with a path left. That looks like
[the wait for a standby that is behind](a-stale-standby-stood-in.md), but was not traced. Three other deployments lost 451 such packets in two other cuts, also untraced.
