# What a short cut of a cable lost was in no count

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** A cable was down for 0.3 s. 69 packets were missing 30 s later, with no drops, no `count_gaps` and fresh counts. The manual admitted the same delay for a switch's full queues.

**Cause.** A link's losses were worked out only when its session ended, or its generation closed. A later marker stood for the lost ones, and carried no counts.

**Fix.** Once a second, agents audit cables and queues by subtraction. [The decision](../../decisions/auditing-stock-switches.md) has the options.

**Tests.** `test_what_a_cut_loses_is_counted…` in `tests/stock_agent/test_failures.py`, and `test_what_a_switchs_queue_drops…` in `test_device.py`. In the finder's case all 79 lost packets were counted.

**Cost.** Each second, one more read of the counts for each link that has carried packets, and a flush of a switch that had packets inside it.
