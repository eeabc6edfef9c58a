# A test of collection raced the news of a death

**How it showed.** `test_nothing_is_emptied_during_a_drain_or_just_after_a_failure` began to fail with a change that had nothing to do with collection, and was given a wait.
A review of changed tests asked whether that hid a bug.

**Cause.** The test was wrong. It killed a switch and sent an edit in the same instant, and the simulator delays each report at random. When it failed, the leader had chosen
what to empty within 0.1 s of the kill, and before the report of it had come. No leader can act on that. Before the change too, it failed so with 2 of 12 other seeds.

**Fix.** The leader hears of the death before it decides again. The edit is sent both before that, as it was at first, and after. Both fail if a failure does not end the calm.

**Cost.** None.

**Found by.** A review of changed tests.
