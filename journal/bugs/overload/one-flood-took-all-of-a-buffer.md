# One deployment's flood took all of a node's buffer

**How it showed.** By reading, and then in a test: once one deployment had 128 MB buffered, or 256 MB held, every other's packets were
dropped where they should have waited.

**Cause.** Each had one limit for the whole node.

**Fix.** A deployment may take four times what it leaves free, of a quarter more memory. Alone it has as much as before.

**Test.** `test_one_deployments_flood_leaves_room_for_another_deployments_packets` in `tests/forwarding/test_buffering.py`, and
`test_one_deployments_holds_leave_room_for_other_deployments` in `tests/forwarding/test_deferring.py`.

**Cost.** 32 MB and 64 MB more at worst. Each further flood leaves a fifth of what the last one did.

**Found by.** Following the reviews' leads, or mending their finds.
