# A kept CRC's parameters went to another hash

**Seen.** A tester of the clients suspected it from the code, and a test then showed it. An edit that kept entries, and added a hash ahead
of a custom CRC, left that CRC with the default parameters.

**Cause.** Parameters were kept by p4c's name for the call, which is its number in the program.

**Fix.** They follow the call that has the same algorithm and sets the same field. Only one that has changed in that is still found by its
name.

**Test.** `test_a_kept_crc_follows_its_hash_when_p4c_numbers_that_anew` in `tests/p4runtime`.

**Cost.** None.
