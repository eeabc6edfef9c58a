# Open: flows stop while a new standby is sent a large register

**Seen.** A deployment had two filters of 256 KB, on links of 10 Mbit/s. When its standby was killed or drained, its packets were up to 16 s
late. At 1ea91db3 a kill also shed 1,287 of 20,000 as `fabric_overload`, and a pause of 2 s up to 5,187. At 2d6015e4 one kill shed none, and
a neighbour's packets were 0.2 s late. The pause was not run again.

**Cause.** An owner's packets wait until its standby has their writes, and those are behind the whole copy.

**Fix.** None tried. An owner that was alone could stay so until a new standby's first receipt.

**Test.** `test_flows_go_on_while_a_new_standby_is_sent_the_cells` in `tests/forwarding/test_standbys.py` is expected to fail.

**Found by.** A review of the fix for writes that were lost in a cut.
