# A VNI's next owner got the last one's packets

**How it showed.** A deployment was deleted, its hosts sent to a paused or restarted rack, and another deployment took the VNI. It ran and delivered their packets.

**Cause.** Only the rack remembered a VNI's last owner. It forgot after 2 s of quiet and at a restart, and never knew an owner that came and went while it was silent.

**Fix.** [The leader stores the owners](../../decisions/whose-a-kept-datagram-is.md), and tells the rack of each transfer, also by invitation. The rack empties its sockets and gives up
what has come. Those packets used to be charged to the new owner. They may be either's, and are now `unknown_vni`.

**Test.** `tests/rollout/test_vni_transfers.py`. In `test_late_ports.py`, the test that asked for delivery after a quiet last owner asked for the bug. It now asks that the version is not live until the rack has heard.

**Cost.** `live_version` waits for a silent rack whenever a VNI there has had another owner. If the rack was dead at the transfer, what comes between its boot and its first config is dropped.

**Found by.** A model that wrote none of the code.
