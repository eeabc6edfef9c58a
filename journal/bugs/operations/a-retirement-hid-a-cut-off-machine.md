# Retiring a rack hid that a cut-off machine still served

**Found by** a model that wrote none of the code.

**Seen.** A write got 200 while live ports kept the old rows. Switches that carried traffic were listed as drained, and 64 of 64 packets were lost when they were powered off.

**Cause.** The end of a change deleted each generation that named a retired node. That was the only record of the racks which still admitted packets into it.

**Fix.** A retirement takes only its own nodes out of a closed generation. A node that may still be serving is not retired.

**Test.** `test_a_rack_that_may_still_serve_is_retired_only_once_it_answers_or_is_off` and `test_a_retirement_elsewhere_ends_and_does_not_hide_a_cut_off_machine` in `tests/rollout/test_departures.py`.

**Cost.** The retirement of such a node is blocked until it answers, or its machine is off.
