# A reset hid why a node had ended its stream

**Seen.** By the test below, once, on a busy machine. The controller was told of a reset, and not that its secret had ended.

**Cause.** By reading: a node resets a stream after sending its status. A controller that used the stream in between never read that status.

**Fix.** After a reset, the controller reports any status that has come.

**Test.** `test_a_stream_ends_without_the_new_secret` in `tests/control/domain/test_ended_secrets.py`, which meets the race only rarely.
