# A drain's dry run ignored its links

**Seen.** A check of the operator's tools asked for one of a rack's two switches, and for the link to the other. The dry run said that the
switch would be drained, and the drain was blocked.

**Cause.** The links were tried with the switches in service, and the switches with the links in service.

**Fix.** The switches are foretold on the fabric that is left without the links.

**Test.** `test_the_dry_run_of_a_drain_does_without_the_links…` in `tests/rollout/test_fabric_changes.py`.

**Cost.** None.
