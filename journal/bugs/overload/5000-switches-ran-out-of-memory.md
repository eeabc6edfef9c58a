# 5,000 switches ran out of 128 GB

**How it showed.** On `giant`, the kernel killed an orchestrator during a drain of 333 switches, in two runs of two.

**Cause.** Each of the 7,000 nodes kept its own copy of 11 to 15 MB of its parent's pages, in most of which only reference counts had changed. Each of the 70 controllers kept the whole fabric.

**Fix.** Nodes [give those pages back](../../decisions/sharing-pages-again.md), and controllers keep only the directory. The same work now [peaks at 74 GB](../../runs/giant-on-one-machine.md).

**Test.** `tests/live/test_memory.py` and `tests/system/test_shared_heap.py`. `benchmarks.control.memory` measures the whole.

**Cost.** About 20 ms of a node's time after its first changes, and later once in five minutes at most, unless memory is scarce.

**Found by.** The runs for the results of 0.7.0.
