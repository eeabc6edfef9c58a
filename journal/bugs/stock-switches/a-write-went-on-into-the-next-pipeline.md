# A deleted tenant's write went on into the next tenant's pipeline

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** A deployment was deleted during a write of 20,000 rows, and its switch was reprogrammed. BMv2 died of SIGSEGV, or the agent exited at the next tenant's first large write.

**Cause.** Each replica had its own queue of unwritten rows, and nothing ended it. Its writes ran beside the load of the new program, and then landed in the new tables of the same names.

**Fix.** The queue belongs to the segment, and is emptied before the switch is reprogrammed. After every pause, a replica checks that it still has its place before it uses the switch.

**Test.** `test_a_write_that_is_under_way…` in `tests/stock_agent/test_device.py`.

**Cost.** None.
