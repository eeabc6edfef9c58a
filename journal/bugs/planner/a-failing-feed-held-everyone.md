# A write that a switch could not apply held drains and others' edits

**How it showed.** With a switch that was made to fail on one deployment's feed, a drain stayed `draining` with no reason,
and another tenant's edit waited for good. No write is known that does this by itself; a switch that is short of memory
would.

**Found by.** A review of the fix for [a group write that hung drains](../leader-stalls/a-group-write-hung-drains.md).

**Cause.** The switch only logged the failure. The deployment's detour stayed lagging, and the switches that it was to
leave stayed claimed.

**Fix.** The switch answers that it has failed, and the feed is still sent again. Meanwhile no switch that the deployment
crosses is claimed, and those that were are given back. So a drain is `blocked`, with the reason `writes`, and an edit is
placed on other switches. To commit the detour anyway lost: its packets could miss writes that were answered.

**Test.** `tests/writes/test_failing_feeds.py`.

**Cost.** A `Fed` has `has_failed`. An edit that fits only on switches which that deployment crosses still waits, and says
why, until the write is applied or the deployment is deleted.
