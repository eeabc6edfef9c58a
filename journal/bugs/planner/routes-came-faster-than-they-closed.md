# New routes came faster than old ones closed

**Seen.** It was traced in runs of `planted-wan` on three cores, with every tenant editing and every kind of fault. Packets were up
to 15 s late with no failure, and so were their program's drops. One deployment had three sets of routes closing at once.

**Cause.** Packets meet a register behind those of all earlier routes, so those close one after another. There each took 5 s. Each switch
that returned from a wave had everyone who had gone round it routed again.

**Fix.** A detour that does no harm is not left while the routes before it are still closing, for 15 s at most, unless a failure has hit
those. Drains and flips still lay routes at once, so the line can still form.

**Test.** `test_a_detour_is_not_left_while…` in `tests/rollout/test_tight_links.py`.

**Cost.** A detour that lacks a backup lasts until the routes before it have closed.
