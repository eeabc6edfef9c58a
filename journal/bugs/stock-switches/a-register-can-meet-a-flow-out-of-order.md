# Open: on stock switches a register can meet a flow out of order

**Found by** reading, and then shown on a cluster of model switches with no leader. A rack's first switch had its agent paused for 4 s. Its packets took a backup, and when it woke, four earlier ones met the register behind them.

**Cause.** A packet has no mark on a cable, so the register cannot tell that it is late. In that run, the agent had also sent on what was unread in a session whose other end had fenced it. An emulated switch discards that.

**Mended part.** An agent discards it too. Four more such pauses then had no late packet. The discarded packets are counted as `switch_failure`.

**What is left.** Packets that a paused switch has queued itself, or that its agent has already taken in, can still be late.

| option | why it was not built |
|---|---|
| A mark in the link header | Its 14 bytes have no free field. A shorter generation could mix versions, and a longer header breaks budgets that were accepted. |
| No backups before a register, so that a lane has one way | Flows would wait for a leader at each failure. Packets that a repair resumes from two switches would still need marks to be sorted. |

Checked by a model that did not write it: **these are costs, and no proof.** A longer header could be used for new versions alone.

**Tests.** `test_what_is_unread_is_not_sent_on…` in `tests/stock_agent/test_markers.py`. One in `tests/stock_agent/test_order.py` is expected to fail.
