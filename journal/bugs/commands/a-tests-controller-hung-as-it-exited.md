# A test's controller hung as it exited

**Seen.** `test_an_open_stream_holds_no_state` once hung for over eight minutes. With twelve such controllers side by side on three busy cores, 10 of about 820 hung.

**Cause.** Not the server, which was the first guess. Each had got its answer and closed its channel. As the interpreter ends, it freezes gRPC's daemon threads,
and one of them held the stream's lock. `py-spy` showed all ten in `_Rendezvous.__del__`, waiting for that lock. It takes an exit within moments of the stream's end.

**Fix.** The controller's process ends with `os._exit`. gRPC offers no way to join those threads.

**Test.** `tests/control/test_ended_calls.py`.
