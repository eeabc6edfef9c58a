# A second finsy controller never connected

**Seen.** Found by a model that wrote none of the code. Both bid 10, and the second failed and began again for ever.

**Cause.** finsy knows a taken id by the error's words, and ours differed.

**Fix.** The message says "election id is already used".

**Test.** `tests/p4runtime/test_finsy_pair.py`.

**Cost.** None.
