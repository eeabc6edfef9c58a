# With `copies: 1`, one crash emptied a register

**Seen.** A register counted to 200 and was idle for 10 s. Its one switch was killed and started, and the next packet got 1. The promise about registers lets
a crash take only the latest writes. A check of the data plane found it, and so did a review of the fix for
[a crash beside a reprogramming](crash-beside-reprogramming-empties-register.md).

**Cause.** The leader stored only the registers that should have had a standby.

**Fix.** It stores every register that has one holder. They share one budget, so that many or large ones cannot flood the store. New routes
bring the stored cells only to a switch that does not have the register already, so a repair does not wait for them.

**Test.** `test_the_cells_of_a_deployment_with_one_copy_outlast_a_crash`, in `tests/cluster/test_lone_registers.py`.

**Cost.** A commit a second for each such deployment whose cells change, up to 20 commits or 1 MB a second in all.
