# A rack that restarted with no leader kept only 16 MB

**Seen.** It dropped the rest of its packets, and counted them. A node buffers 128 MB for a port that it knows.

**Cause.** [Until its first routes](a-restarted-rack-forgot-its-ports-and-senders.md) they are strays, which all had the bound that is meant for VNIs of nobody's.

**Fix.** Before its first config, and for the ports that a config names, it keeps what any node buffers. Of 60,000 packets of 1,300 bytes, a real cluster had delivered 10,728. Now it delivers all.
They still enter as excess, so thin links may shed some.

**Test.** `test_a_restarted_rack_keeps_as_much_as_any_node_buffers` in `tests/rollout/test_late_ports.py`.

**Cost.** Up to 112 MB more memory on such a rack.
