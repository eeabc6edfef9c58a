# A worker's start that was cancelled ended the fork server, and other jobs failed

**Seen.** Found by CI, once. Six workers in a row could not be started, with `Connection refused`. In a leader that would be a 503.

**Cause.** A worker is started in a thread. If its pool was closed meanwhile, the socket that the thread was to hand over was closed under
it. The fork server dies of a request that is cut short, and refuses others until it has gone.

**Fix.** The thread owns that socket, and closes it when it has finished.

**Test.** `test_a_start_that_is_cancelled_still_has_its_socket_to_hand_over` in `tests/control/test_worker_start.py`.

**Cost.** None.
