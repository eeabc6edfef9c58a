# An edit on stock switches lost a counter's last counts, and nothing said so

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** Three tenants edited their programs under traffic. After 12 to 24 edits a counter was 6 to 46 packets short, and `losses` was 0.

**Cause.** The agent's loop only notes a changed rule, and brings the switch in line later in the turn. A report asked which segments were open before that.
If an entry had closed in the report's own turn, the engine's stale counts were cached as final. Digests were read at the same point.

**Fix.** `AgentNode.open_segments` first has the loop follow its rules. So whoever learns that a segment is closed finds its counts and digests fetched. That covers edits, drains and stops alike.

**Test.** `test_a_report_has_the_last_counts…` in `tests/stock_agent/test_device.py`. The finder's case was then exact after 288 edits.

**Cost.** None: the fetch only comes earlier in the turn.
