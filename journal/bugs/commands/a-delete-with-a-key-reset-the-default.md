# `entries delete KEY --default` said "Deleted", and left the row

**Seen.** Found by a model that wrote none of the code. It reset the default action instead. With a key or a parameter given twice, the last won in silence.

**Cause.** The deletion of a default action never looked at the row's match.

**Fix.** The server rejects a default action with a match, whatever the verb. The command rejects a name that is given twice, and options that it would ignore.

**Test.** `tests/p4runtime/test_partial_writes.py`.

**Cost.** None.
