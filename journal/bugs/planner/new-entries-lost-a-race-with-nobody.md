# An edit of entries lost 24 races with nobody

**Seen.** Each job was logged in a run of `planted-wan` with every kind of fault. Two requests were each placed 24 times in under a second, and
never rehearsed. Built by hand, such an edit gets 503, "Other changes kept taking the room", for as long as a switch stays dead.

**Cause.** The version before it had yet to serve, and another deployment's repair had crowded onto its links. The placer keeps the placement of an
unchanged chain. The gate excused only the load of the version that serves, so it turned that placement back each time.

**Fix.** A release with the very placement of the target that it replaces takes over its links and route entries, however full those are.

**Test.** `tests/rollout/test_kept_placements.py`.

**Cost.** None. Its flip waits for room, as that of the version before it did.
