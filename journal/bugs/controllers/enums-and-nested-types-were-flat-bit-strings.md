# Enums and nested types were flat bit strings

**Seen.** Found by a model that wrote none of the code. finsy could not read a digest with an enum or a nested struct, nor read or write a register of enums.

**Cause.** Digests and registers each looked at one level of the type, and only for signs and booleans.

**Fix.** `p4runtime/data_types.py` follows the whole type, for both.

**Test.** `tests/p4runtime/test_data_types.py`.

**Cost.** A controller that read the flat form must change.
