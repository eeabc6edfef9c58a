# Detours were neither rehearsed with route entries nor charged for them

**How it showed.** On empty links a first version waited for good, since the only detour round its switch crossed one
with 16 entries. The simulator then found routes that had grown to 13 of a switch's 16 entries, so that no later
generation fitted.

**Cause.** The rehearsal counted no entries. The planner let lasting routes take any that were free, and went without
bypasses only during an outage.

**Fix.** The rehearsal counts entries wherever they may be short. Lasting routes are charged two generations, and keep
their bypasses off a switch where that would not fit. A drain whose detour needs more than that is blocked.

**Test.** `tests/rollout/test_route_entries.py`, and seeds 64 and 3057 of `--liveness`.

**Cost.** Routes have fewer backups, and more drains are blocked, where switches are short of entries.

**Tried.** Letting a lasting detour use what others keep for their next generation, since they can flip in turns. They
cannot: one drain gives all that cross the switch new routes at once, and seed 3057 then waited for ever.

**Found by.** The independent review of rollouts in 0.3.0.
