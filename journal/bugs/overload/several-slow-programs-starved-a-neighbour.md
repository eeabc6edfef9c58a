# Several slow programs starved a neighbour

**How it showed.** A check of the fixes for load gave one tenant nine [slow programs](a-slow-program-starved-its-switch.md) on one switch, each sending half of
its demand. Another tenant's plain program there lost 13 to 37% of its packets as `fabric_overload`. Beside one slow program it lost none.

**Cause.** Every deployment with deferred packets ran for its 25 ms in the same turn. The links were not read for a quarter of a second at a time, and a flip's hold
was let go only as often.

**Fix.** One such deployment runs in a turn, in rotation.

**Test.** `test_several_slow_deployments_take_turns_and_keep_the_links_waiting_no_longer_than_one` in `tests/forwarding/test_deferring.py`.

**Cost.** More turns for the same work. A segment that has nothing deferred yet still gets its first 25 ms at once, however many others have just had theirs.
