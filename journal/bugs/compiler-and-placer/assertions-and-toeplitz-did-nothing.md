# Assertions did nothing, and a Toeplitz hash was always 0

**Seen.** Both were accepted with a warning. An assertion in the parser had not even that.

**Cause.** The loader left assertions out, and nothing can give a Toeplitz hash its key.

**Fix.** A failed assertion sets a flag, and the packet is dropped at the end of that pipeline. To drop and exit on the spot would not do, since the rest of an action still runs after `exit`. To refuse assertions would turn away programs in which they always hold. A new program with a Toeplitz hash is refused, and one that is deployed goes on with its warning.

The other warnings stay. A custom CRC that the entries do not name has the same parameters as on `simple_switch`. Clones are left out only while they have no session, when they do nothing there either. Clones of later passes are dropped only in a version that is already deployed.

**Test.** `tests/p4/test_assertions.py`, and `test_a_hash_that_cannot_get_its_key_is_refused_unless_the_program_is_deployed` in `tests/p4/test_omissions.py`.

**Cost.** A program with assertions needs room for them, and may carry more bytes.

**Found by.** A model that listed the known issues.
