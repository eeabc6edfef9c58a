# An old word of stuck packets held flows up after a healing

**Seen.** An existing test showed it, once receipts had altered its order of events. A register's new owner held its packets for 2 s, for
stragglers that had been dropped half a minute before.

**Cause.** The switch had taken its word back while it had no link to the others. They repeated the old one to every node of the next
routes.

**Fix.** A switch that hears an old word of its own takes it back again. If that switch is not on the new routes, the wait of 2 s remains.

**Test.** `test_a_switch_takes_back_an_old_word_of_its_own_that_comes_round_again` in `tests/forwarding/test_stragglers.py`.

**Cost.** None.
