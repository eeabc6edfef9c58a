# Over P4Runtime, an entry for a masked key never matched

**How it showed.** For the key `key & 0x00ff`, an entry for 0x1234 was answered OK and missed. HTTP listed it and could
not delete it.

**Cause.** Only the HTTP path dropped the bits that the mask hides.

**Fix.** P4Runtime drops them too. Rows that 0.3.0 stored with such bits stay as they were, and go with the next version
that brings its own entries. That is **still open**: no migration of the logs was tried.
`test_a_row_that_an_earlier_release_stored_with_hidden_bits_can_be_deleted` is expected to fail.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_the_bits_that_a_keys_mask_hides_do_not_count`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
