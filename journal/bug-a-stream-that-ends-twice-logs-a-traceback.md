# Open: a stream that loses its term and its connection at once logs a traceback

**Seen.** Once, in a change of the fabric, an orchestrator logged "Failed to handle cancellation" for four streams. Their controllers
noticed nothing. The promise check found it.

Four later runs logged it too, also on switches and racks.

**Cause.** By reading, the task group raises the term's error and swallows the cancellation, and grpclib logs a cancelled handler that ends
otherwise.

**Fix.** None tried.

**Test.** None.

**Cost.** None.
