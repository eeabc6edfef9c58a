# An old word of stuck packets held a port back for 2 s

**Seen.** Found by the simulator, at `--kind roomy --replay 69`, and caused by the fix that makes ports wait for packets on a switch. On a
healed fabric, each new generation's port held its packets for 2 s. No release had it.

**Cause.** A switch died before it could take its word back. A commit made the endpoint forget that word, and also that its generation was
gone. A neighbour then repeated it.

**Fix.** A word is ignored if its generation is older than the newest commit and is not in it. The seed passes in its old history.

**Test.** `test_old_word_of_a_forgotten_generation_holds_no_port_back` in `tests/forwarding/test_stragglers.py`.

**Cost.** None.
