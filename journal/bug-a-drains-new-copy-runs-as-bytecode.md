# Open: a copy that a drain has just loaded can take traffic as bytecode

**Seen.** By the developer of [the fix for new versions](bug-a-version-took-traffic-as-bytecode.md). Bytecode is slower, so a deployment with much demand may lose packets
until the machine code is ready. That loss has not been measured for a drain.

**Cause.** Only the routes of a new version await machine code. Those of the version that serves may be a repair, which must not wait, and a drain's are not told from that.

**Fix.** None tried. A generation would have to record why it was made.

**Test.** `test_a_copy_that_a_drain_has_just_loaded_awaits_it_too` in `tests/control/domain/test_machine_code.py` is expected to fail.
