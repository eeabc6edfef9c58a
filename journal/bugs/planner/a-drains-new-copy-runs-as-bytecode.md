# A copy that a drain had just loaded could take traffic as bytecode

**Seen.** During work on [the fix for new versions](a-version-took-traffic-as-bytecode.md). Bytecode is slower, so a deployment
with much demand may lose packets until the machine code is ready. That loss has not been measured for a drain.

**Cause.** Only the routes of a new version awaited machine code. Those of the version that serves may be a repair, which must not wait, and
a drain's were not told from that.

**Fix.** A generation records whether it awaits machine code. All do, from 10,000 packets a second, unless the present routes are damaged or
strand a flow. If a failure comes during the wait, the generation is replaced by one that does not wait.

**Test.** `test_a_copy_that_a_drain_has_just_loaded_waits_for_machine_code` and `test_a_failure_ends_a_drains_wait_for_machine_code` in
`tests/control/domain/test_machine_code.py`.

**Cost.** A drain of such a deployment ends later, by whatever is left of its compiling.
