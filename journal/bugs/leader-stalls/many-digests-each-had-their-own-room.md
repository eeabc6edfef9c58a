# Each of many digests had a room of its own in the leader

**Seen.** By reading, in a check of tenants' isolation. A controller that acknowledges nothing could make the leader keep 65,536 messages for each digest that its program has, or once had.

**Cause.** That limit was for each digest, and a digest that an edit had removed kept its messages.

**Fix.** A deployment's digests share the limit, for what is unacknowledged and for what is being gathered. Those that the version which serves lacks are forgotten.

**Test.** `test_all_of_a_programs_digests_share_one_limit_on_held_back_messages` in `tests/p4runtime/test_notifying.py`.

**Cost.** With many digests, an unacknowledged message may be sent again sooner, and a list before it is full.
