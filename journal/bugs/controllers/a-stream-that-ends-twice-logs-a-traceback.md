# A stream that loses its term and its connection at once logs a traceback

**Seen.** Once, in a change of the fabric, an orchestrator logged "Failed to handle cancellation" for four streams. Their controllers
noticed nothing. The promise check found it.

Four later runs logged it too, also on switches and racks.

**Cause.** By reading, the task group raises the term's error and swallows the cancellation, and grpclib logs a cancelled handler that ends
otherwise.

**Fix.** Both servers end a handler as cancelled once grpclib has cancelled it, whatever it raised (`calls.ending_as_cancelled`).

**Test.** `test_a_handler_that_fails_just_as_its_caller_leaves_logs_no_traceback` in `tests/wire/test_calls.py`.

**Cost.** None.
