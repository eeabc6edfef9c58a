# A CLI command's prefix differed on a key that is not whole bytes

**Seen.** Found by a model that wrote none of the code. `0x100/8` on 12 bits matched 16 keys, and 256 on `simple_switch`.

**Cause.** `simple_switch` counts the padding, and the length was taken as written.

**Fix.** The padding is taken off. Commands are promised to mean what they mean there, unlike a program's own entries.

**Test.** `test_a_prefix_counts_the_padding_of_a_key_that_is_not_whole_bytes`.

**Cost.** A file that was written for the old meaning must add the padding.
