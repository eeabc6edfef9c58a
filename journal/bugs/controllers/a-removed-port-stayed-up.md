# A removed port stayed up over gNMI

**Seen.** Found by a check of the controllers' interfaces. The leader died just as the edit went live.

**Cause.** A relay subscribed again unseen, and the new leader began from the present ports.

**Fix.** The relay keeps what its subscriber was told, and tells it how each new leader's values differ.

**Test.** `test_a_subscriber_is_told_of_the_ports_that_changed_between_two_leaders` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** None.
