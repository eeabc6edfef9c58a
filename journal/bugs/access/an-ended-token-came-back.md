# An ended operator's token came back with a machine

**Found by** a model that tested [the early end of the old token](a-dead-machine-kept-the-old-token-alive.md), and wrote none of it.

**How it showed.** One machine of three was down during a rotation, and the old token got 401. The machine started with the new file and came to lead. The old token then
read, and made a tenant, in 2 of 2 runs. With the old file it also refused the new token. Its own `cluster.json` kept the ended token.

**Cause.** The token's end was only in each machine's files.

**Fix.** [The store has it](../../decisions/ended-tokens-are-stored.md). The leader's orders pass it on, so a machine that has both tokens drops the old one at its first report.
A follower's `/metrics?local=true` had the same mistake, and now asks the leader.

**Test.** `test_an_operators_token_that_was_refused…` in `tests/control/test_leader.py`, `test_no_ended_operators_token_comes_back` in `tests/rollout/test_restore_sources.py`,
and the second half of `test_a_machine_that_is_down…` in `tests/live/test_rotation.py`.

**Cost.** One commit for each rotation, and two or three SHA-256 digests for each check of a token, which was not measured. A scrape of a follower makes one request
to the leader, and waits 1 s if that is silent.
