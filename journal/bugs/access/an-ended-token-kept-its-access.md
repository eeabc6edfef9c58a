# A replaced, removed or rotated token kept its access

**How it showed.** A replaced token read a row written 20 s after its end, and its open calls held all of the tenant's
turns. A removed tenant read its successor's entries. The operator's old token made a tenant's token after a rotation.

**Cause.** A token was checked when a call's headers came, and the call could then wait without limit.

**Fix.** Every call runs in `control/callers.py`. The reconciler checks its token on the very state that it commits to,
and entries do so before each read and at each step of a write. A call whose token has ended is cut short, unless it has
begun to commit, since a 401 must mean that nothing has changed. A P4Runtime request must arrive within 60 s, as a body
must.

**Test.** `tests/p4runtime/test_ended_tokens.py`.

**Cost.** None that was measured.

**Found by.** The independent review of security in 0.3.0.
