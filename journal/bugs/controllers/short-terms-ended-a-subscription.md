# Short terms ended a gNMI subscription

**Seen.** Found by a model that wrote none of the code. With leaders that each lasted under 9 s, it ended after 30 s.

**Cause.** The relay's patience began anew only after a long attempt.

**Fix.** It also does once a leader has answered.

**Test.** `test_a_subscription_outlasts_any_number_of_leaders_that_each_answer_it`.

**Cost.** None.
