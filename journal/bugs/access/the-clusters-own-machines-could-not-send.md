# The default senders lacked `--vxlan-host` and added machines

**Found by** a model that tested the fix for [open VNIs](anyone-could-send-on-any-vni.md), and wrote none of it. No release had the bug.

**How it showed.** After `tasuki up --vxlan-host IP`, all 64 packets from a plain socket on that machine were dropped as `malformed`. So were all 20 from a machine that
`tasuki cluster add` had added. A removed machine could go on sending.

**Cause.** The list had each machine's `host`, which on one machine is loopback. And an endpoint read the list once, at its start.

**Fix.** The list has `vxlan_host`. The supervisor writes it to `senders.json` with every blueprint, and each endpoint follows that file. It does not come from the leader,
since it must hold before any leader has spoken, and a leader can have an older cluster file.

**What it leaves.** `--vxlan-host 0.0.0.0` names no address. The machine can then send only over loopback, or from the `--deliver-to` networks.

**Test.** `tests/cluster/test_senders_file.py`, and `test_a_running_endpoint_follows_the_default_senders` in `tests/emulator/node/test_hosts.py`.

**Cost.** Each endpoint makes four `stat` calls a second.
