# A derived P4Info called a signed register unsigned

**Seen.** Found by a model that wrote none of the code. A controller with p4c's own P4Info wrote -1 to a `register<int<32>>`, and packets read 255.

**Cause.** Every derived type was `bit`.

**Fix.** Registers get the sign of their source or their uses, and digest members that of their field.

**Test.** `test_a_derived_p4info_has_a_registers_sign` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
