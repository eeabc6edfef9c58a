# A late switch called copies excess

**How it showed.** By reading, and then in a test: five seconds of packets that arrived together had most of their copies marked as
excess, though each made just its `fan_out`.

**Cause.** The allowance for copies is a rate, with a burst of one second.

**Fix.** Unused time is saved, and each packet that arrives within demand brings one packet's worth of it back. So the rate still holds
over time, and a burst of copies needs a burst of packets.

**Test.** `test_copies_within_fan_out_are_not_excess_when_a_late_switch_catches_up` in `tests/emulator/engine/test_copies.py`.

**Cost.** After a lull, a tenant has up to twice its `fan_out` unmarked for as long as the lull lasted, and ten minutes at most.

**Found by.** Following the reviews' leads, or mending their finds.
