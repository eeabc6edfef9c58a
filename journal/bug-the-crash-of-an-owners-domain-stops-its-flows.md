# Open: with no leader, the crash of an owner's domain can stop every flow

**Seen.** Found by a tester of the fix for a domain's crash, on three machines. All 200 packets between the other racks waited until the
leader was back. None was lost.

**Cause.** Untraced. The backups to the standby turn round at a relay, which may be in the owner's domain.

**Fix.** None tried.

**Test.** `test_flows_outlast_the_crash_of_their_owners_domain_with_no_leader` in `tests/rollout/test_domains.py` is expected to fail.

**Cost.** None.
