# A meter that once had rates got later pipelines refused

**Seen.** Found by a model that wrote none of the code. Even `VERIFY_AND_COMMIT` was refused if its program ran the meter in a way that cannot have rates.

**Cause.** A controller's version inherited every meter's name, to spare it a second edit.

**Fix.** A name is inherited only if the new program could give that meter rates, or if the log has writes of its rates.

**Test.** `tests/p4runtime/test_keeping.py`.

**Cost.** Such an edit loads its program once more.
