# Open: a restore can overload a link if a switch on a reserved detour is dead

**Seen.** By the developer of [the fix that reserves detours](bug-stop-gave-away-a-detours-room.md). In the test, a link of 3 Mbit/s is given 4.16.

**Cause.** A release reserves one way round a drained switch. When a switch on that dies, a repair takes another way, which only its routes hold. A restore ends those,
so another deployment can be admitted onto that link before the first has started again.

**Fix.** None tried. The restore would have to reserve both ways, or start what served before it admits anything.

**Test.** `test_a_restore_overloads_no_link_although…` in `tests/rollout/test_stops.py` is expected to fail.
