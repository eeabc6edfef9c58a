# Over P4Runtime, an entry for a masked key never matched

**How it showed.** For the key `key & 0x00ff`, an entry for 0x1234 was answered OK and missed. HTTP listed it and could
not delete it.

**Cause.** Only the HTTP path dropped the bits that the mask hides.

**Fix.** P4Runtime drops them too. The first leader after an upgrade rewrites the rows that 0.3.0 stored with such bits, so they match and can be
deleted: `test_a_row_that_an_earlier_release_stored_with_hidden_bits_can_be_deleted` in `tests/control/test_submitting.py`.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_the_bits_that_a_keys_mask_hides_do_not_count`.

**Cost.** One write to each deployment that has such rows, which then begin to match.

**Found by.** The independent review of writes in 0.3.0.
