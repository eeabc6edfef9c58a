# Open: a standby that stands in for a silent owner lacks its latest writes

**Seen.** In the simulator, with pauses and cuts and no crash, a counting register repeated its last one to seven numbers. The loss was
reported.

**Cause.** An owner sends its writes every 50 ms, and packets do not wait for that. Its neighbours turn to the standby after 0.9 s of
silence, with no leader, so that flows go on.

**Fix.** Narrowed, not mended. A standby with no cells no longer stands in, and one that wakes first waits 1 s for its owner. To lose
nothing, either the standby never stands in for a silent owner, and the flows stop whenever one switch hangs, or each packet waits at the
owner until the standby has its write. The second needs acknowledgements in the native packet loop, and was not tried.

**Test.** `test_no_write_is_lost_when_the_owner_is_only_paused` in `tests/forwarding/test_machine.py` is expected to fail.
`tests/simulator/test_registers.py` checks that nothing else costs a write.

**Cost.** After a silence of both holders, flows wait up to 1 s longer if the owner stays away.

**Found by.** A developer, from the reviews' leads or while mending their finds.
