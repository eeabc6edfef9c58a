# A switch was listed as drained while it carried traffic

**How it showed.** A spine was cut off with a rack, and carried that rack's own flows. A drain listed it as drained, and powering
it off stopped them.

**Cause.** A switch out of reach counted as empty once its generation had closed elsewhere.

**Fix.** It is `blocked` with `out_of_reach` while a rack that may still admit packets has a way to it, unless drops are allowed.
So are drained or retired links, and retired switches.

**Test.** `test_a_switch_that_is_cut_off_with_its_traffic_is_not_drained` and
`test_a_link_that_is_cut_off_with_its_traffic_is_not_drained` in `tests/rollout/test_partitions.py`.

**Cost.** To drain or retire the switches of a machine that has lost power along with a rack, the operator must allow drops for
them.

**Found by.** The independent review of partitions in 0.3.0.
