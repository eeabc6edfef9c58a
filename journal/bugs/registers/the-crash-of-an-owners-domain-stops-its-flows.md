# With no leader, the crash of an owner's domain stopped every flow

**Seen.** A check of the fix for a domain's crash found it, on three machines. All 200 packets between the other racks waited until the
leader was back. None was lost.

**Cause.** A switch that loses the owner first tries it from a second side, and turns to the standby only at the owner's neighbour there.
That neighbour, or a switch on the way from it to the standby, could be in the owner's domain, and a bypass has no backups of its own.

**Fix.** Such a bypass also turns to the standby where it enters the owner's domain, and the way to the standby keeps off that domain if
another is as short.

**Test.** `test_the_crash_of_one_of_three_domains_stops_no_holder` in `tests/rollout/test_domains.py`, which no longer excuses the owner's
domain.

**Cost.** A few more route entries for segments with registers. Two dead links can now make a standby take over from a living owner, which
loses no write.
