# A kept CRC's parameters went to another hash

**Seen.** A review of the clients suspected it from the code, and a test then showed it. An edit that kept entries, and added a hash ahead
of a custom CRC, left that CRC with the default parameters. A check of the first fix showed it again, with local variables and with one
field that several hashes set.

**Cause.** Parameters were kept by p4c's name for the call, which is its number in the program. The first fix went by the field that is set,
and p4c numbers local variables too.

**Fix.** They follow the call of the same algorithm that has most in common with theirs: its action, its input and the field that it sets.
Where that cannot be told they are left out, which gives a warning.

A third check found that p4c names its own actions by their line, so that a comment swapped two calls. Those names now count for nothing, and nor do the numbers of local variables that a call sets.
A fourth found that p4c drops a local's own number too, so a call's text in the source now comes first. Calls that are alike in all of this, and are as many as before, go by their order.

**Test.** `test_a_kept_crc_follows_its_hash_call_when_p4c_renumbers_the_call` in `tests/p4runtime`, and `tests/p4/test_renaming.py`.

**Cost.** None.
