# A drain of links misled about copies

**Found by** a model that wrote none of the code.

**Seen.** A dry run listed as `moved` deployments whose copies stayed. `explanation` showed a copy as `in_service` although all its links were drained.

**Cause.** Every deployment on a drained link is placed again, mostly on the same switches, and the dry run listed all that are. The explanation looked only at the switch.

**Fix.** The dry run compares the copies before and after, and lists the others as `detoured`. The explanation asks which copies are in reach, as the rules for `min_copies` do.

**Tests.** `tests/rollout/test_drained_links.py`.
