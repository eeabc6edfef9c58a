# A dead rack stopped every edit

**How it showed.** With a rack and one or both of its switches killed, traffic flipped and `live_version` stayed where it was,
even for a version without that port.

**Cause.** The leader waited for the dead switches to say that they had shut the endpoint out.

**Fix.** A dead endpoint admits nothing, and a dead switch passes nothing on. This is safe only because [a reset is no longer a
death](a-reset-was-taken-for-death.md).

**Test.** `test_an_edit_goes_live_while_a_rack_is_dead` in `tests/rollout/test_partitions.py`.

**Found by.** The independent review of forwarding in 0.3.0.
