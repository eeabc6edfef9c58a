# Rollouts held each other's room

**Found by.** A study of the known hangs predicted it. Scenarios built by hand then showed it.

**How it showed.** Two acknowledged edits each lost one of their two switches. The two that were left had room for either, which would then have freed room for the other. Neither went live until a switch returned.
A switch also stayed undrained while its only detour was reserved for a paused or stalled version.

**Cause.** Nothing ever took a reservation back.

**Fix.** [A stalled rollout gives way](../../decisions/a-stalled-rollout-gives-way.md).

**Test.** `tests/rollout/test_deadlocks.py`.

**Cost.** The version that gives way is loaded again, and may then wait for more of the failed switches than it did.
