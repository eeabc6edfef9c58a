# Copies that egress dropped were never limited

**How it showed.** Ten packets a second to a group of 1,024, whose slow egress dropped each copy, left another tenant 1% of its packets.

**Cause.** A copy used up the allowance only if it left.

**Fix.** Every copy that is made does.

**Test.** `test_copies_that_egress_drops_use_the_allowance_up_too` in `tests/emulator/engine/test_copies.py`.

**Cost.** `fan_out` must count the copies that egress prunes, or some of the others are excess.

**Found by.** The independent review of the packet engine in 0.3.0.
