# A trace answered 503 when a flip overtook it

**Seen.** Found by CI: the fuzzer of `tests/api/test_hostile.py` got "Version 11 of fuzzed has just been replaced" for a sound trace.

**Cause.** It came with the fix that makes a trace read the entries of the version that serves. A trace picks that version, and then
waits for the deployment's turn. The next version could go live meanwhile, and the older one's entries were then gone.

**Fix.** A snapshot that fails is taken again if another version serves by then. Samples of drops share it.

**Test.** `tests/control/test_traces.py`, in order by hand. `test_a_trace_that_edits_overtake…` in `tests/api/test_inspection.py` runs the
race on a cluster, and failed in one run of three without the fix.

**Cost.** None.
