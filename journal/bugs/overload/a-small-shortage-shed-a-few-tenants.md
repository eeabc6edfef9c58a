# A small shortage of cores shed a few tenants

**Found by.** A study of 0.7.0 at its limits, by a model that wrote none of the code.

**How it showed.** At 3 Mpps, with one to four cores stalled or stolen, 0.5 to 5% of packets were shed as `fabric_overload`. A few tenants lost nearly all of them.

**Cause.** A node's weight followed the time that it used, and a lane that its window slowed down used less. So the whole shortage stayed on the first lanes to fall behind.

**Fix.** Probes tell the nodes on a lane's way how far it is behind, and they take more weight. Racks double their batches meanwhile. See [the decision](../../decisions/sharing-a-shortage.md).
**It is only partly mended.** With three stalled cores, a drain [still costs 0.6 to 2%](../../runs/beside-stalled-cores.md#what-stands-in-the-way).

**Tests.** The tests of urgency in `tests/emulator/datapath/test_windows.py`, and `tests/emulator/node/test_weight.py` and `test_batching.py`.

**Cost.** 20 ms more delay for all tenants while a machine catches up.
