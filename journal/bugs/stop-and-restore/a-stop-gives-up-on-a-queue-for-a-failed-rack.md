# A stop gave up on a moving queue whose rack had failed

**Seen.** A queue of 15 s lay ahead of a register, and the receiving rack was paused for 1.5 s during the stop. That exited with 1, and
named the register. Its last 200 writes were lost, and reported. A check of [the fix for such
queues](a-stop-saved-registers-too-early.md) found it.

**Cause.** The packets are run and then buffered, which no count shows. So the stop sees no progress for 5 s.

**Fix.** To take a buffering switch's balance for progress was tried, and changed nothing: that counts only what enters or ends there. Nodes
would have to report how much they buffer.

**Since.** Mended by [one table of run states](../../decisions/one-table-of-run-states.md).

**Test.** `test_a_stop_saves_the_last_write_of_a_queue_whose_rack_fails` in `tests/rollout/test_stop_behind_a_queue.py`.

**Cost.** None.
