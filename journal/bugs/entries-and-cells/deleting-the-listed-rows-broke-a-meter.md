# Deleting the listed rows deleted a meter's cells

**Seen.** Found by a model that wrote none of the code. After `entries list -o json` and `entries delete -f` of that file, every write to the meter was `NOT_FOUND`.

**Cause.** The listing had Tasuki's own tables, and HTTP let any verb at them. That also let in multicast group 0, and a clone session that lost the original packet.

**Fix.** They are listed only by name. HTTP may only set a meter's cell, which also mends a meter that has lost one.

**Test.** `tests/p4runtime/test_partial_writes.py`.

**Cost.** Groups and sessions can no longer be written over HTTP as rows, which no page described.
