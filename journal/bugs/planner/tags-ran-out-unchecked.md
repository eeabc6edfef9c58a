# Tags ran out unchecked

**How it showed.** With models of a million route entries, 130 deployments of 128 ports were acknowledged and three
never went live.

**Cause.** A node has 32,767 tags. The gate compared with the model alone, and did not look at racks.

**Fix.** A node's limit is the lesser of the two, and a placement reserves two generations of entries on its racks too
(`Placement.rack_entries`). A placement from before this change is charged for the
routes that it has there.

**Test.** `tests/rollout/test_route_entries.py`.

**Cost.** A node's deployments can use 16,383 entries together, since each must be able to flip.

**Found by.** The independent review of rollouts in 0.3.0.
