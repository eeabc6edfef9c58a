# Open: a rack that restarts with no leader keeps only 16 MB

**Seen.** It drops the rest of its packets, and counts them. A node buffers 128 MB for a port that it knows.

**Cause.** [Until its first routes](bug-a-restarted-rack-forgot-its-ports-and-senders.md) they are strays, which have a smaller bound.

**Fix.** None tried.

**Test.** `test_a_restarted_rack_keeps_as_much_as_any_node_buffers` in `tests/rollout/test_late_ports.py` is expected to fail.
