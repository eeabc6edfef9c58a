# A switch with no links kept its copies

**How it showed.** All links of a deployment's only host were cut, and its controller still reached it. No packet arrived for 60
s, and `lost_copies` was 0.

**Cause.** Only a switch that did not answer its controller was avoided.

**Fix.** A switch that has had no link to another switch, or no way to any rack, for 8 s is avoided too, and its copies count as
lost. Traffic returned after 9 s.

**Test.** `test_copies_move_off_a_switch_that_has_lost_all_its_links` in `tests/rollout/test_dead_links.py`.

**Found by.** The independent review of partitions in 0.3.0.
