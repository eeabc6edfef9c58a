# Open: a stop gives up on a moving queue whose rack has failed

**Seen.** A queue of 15 s lay ahead of a register, and the receiving rack was paused for 1.5 s during the stop. That exited with 1, and
named the register. Its last 200 writes were lost, and reported. A tester of [the fix for such
queues](bug-a-stop-saved-registers-too-early.md) found it.

**Cause.** The packets are run and then buffered, which no count shows. So the stop sees no progress for 5 s.

**Fix.** To take a buffering switch's balance for progress was tried, and changed nothing: that counts only what enters or ends there. Nodes
would have to report how much they buffer.

**Test.** `test_and_if_they_are_buffered_for_a_rack_that_has_failed` in `tests/rollout/test_stop_behind_a_queue.py` is expected to fail.

**Cost.** None.
