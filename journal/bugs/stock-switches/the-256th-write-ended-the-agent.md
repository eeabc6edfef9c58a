# The 256th write, or a row for the range 0 to 255, ended the agent for all tenants

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** The write was answered, and the agents of all its copies exited, again and again. Another tenant lost its registers.

**Cause.** The agent sent a range's bounds in their shortest form, as P4Runtime recommends. BMv2's server takes the key's width from the length of the lower bound, so `00` to `ff` matched everything
to it, and that form is rejected. A file's row that is replaced at revision 256 gets just that range of revisions. The same holds for no other width, since the bounds then differ in length. The agent answered any rejection by exiting.

**Fix.** Bounds have their key's full width. And a rejection of a tenant's rows now fails only that replica: it goes on answering for its earlier revisions, and takes no further feed.
The agent still exits if the connection fails, or if a row of its own routes is rejected. The tests' model of the switch now rejects that range, and goes on after a rejected update, as BMv2 does.

**Elsewhere.** Random changes of exact, lpm, ternary and range rows, with keys of 1 to 128 bits and revisions up to 2³² − 1, were then all accepted by BMv2.
By reading, a const entry with an empty range was rejected too. It is now left out, and `test_a_const_entry_with_an_empty_range…` in `tests/stock/test_linking.py` shows that.

**Tests.** `test_a_first_row_can_be_replaced…` in `tests/stock_agent/test_switch.py`, and `test_a_write_that_the_switch_rejects…` in `test_replicas.py`.

**Cost.** A replica with a rejected write is not healed by itself. No write is known to be rejected.
