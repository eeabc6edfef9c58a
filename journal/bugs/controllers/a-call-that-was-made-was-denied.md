# A call that had been made was denied

**Seen.** Found by a model that wrote none of the code. A commit was acknowledged, a higher election id took over, and the leader was killed. The call got `PERMISSION_DENIED`, and had cleared the tables. A Write of a row and a cell got the same, with only its row made.

**Cause.** Only a finished call's repeat skipped the check for the primary.

**Fix.** A half-made Write that still has its turn is finished for whoever sends it. A former primary's commit waits for the version that it had acknowledged, and ends no pause.
Any other repeat that may have begun is `ABORTED`, so a denial means that nothing changed.

**Test.** Three tests in `tests/p4runtime/test_repeats.py`.

**Cost.** None.
