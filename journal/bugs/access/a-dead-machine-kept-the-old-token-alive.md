# One dead machine kept the old operator's token alive

**Found by** a model that wrote none of the code.

**How it showed.** With a machine down, or an upgrade blocked, a rotation never ended, and the token that it was to end went on working.

**Cause.** The token changed in the same three steps as the certificates, and each step waits for every machine.

**Fix.** The token needs none of those steps: no link or store member uses it, and a supervisor tries each that it has. So once every machine that is heard has the new
file, and the rotation has made no progress for 30 s, each machine changes over to the new token alone. The steps also leave out a machine that is declared off.
A follower now redirects a token that may be newer than its own, so a machine that returns with the old file turns no client away.

**What failed.** Leaving silent machines out of the steps is not enough. If the dead machine has a store member, the other two cannot restart with new certificates
without losing the quorum. And a machine that only the control plane has lost would lose its links, and its packets.

**What it leaves.** At first, [a machine that returned brought the old token back](an-ended-token-came-back.md).
The old secret and certificates last until the dead machine's store member is back.

**Test.** `test_a_machine_that_is_down_does_not_keep_the_old_token_alive` in `tests/live/test_rotation.py`, and the last two in `tests/cluster/test_rotation.py`.

**Cost.** Clients need the new token 30 s after a rotation is held up, and no longer only at its end.
