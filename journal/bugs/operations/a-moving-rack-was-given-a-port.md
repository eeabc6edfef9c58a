# A rack moved just after an edit had given it a port

**Found by** a model that wrote none of the code.

**Seen.** The port's hosts had the old address, and lost 68 to 95% of their packets, most of them uncounted.

**Cause.** A move looked for ports only before its wave. Edits were checked against changes of the fabric, and not against moves.

**Fix.** `intent.check_ports` holds back an edit with a port at a rack in a wave, both on arrival and at the acknowledging commit.

**Test.** `test_an_edit_that_gives_a_moving_rack_a_port_waits_for_its_new_address` in `tests/rollout/test_departures.py`.

**Cost.** Such an edit waits, or gets 503, until the wave has ended.
