# Writes of empty replicas deposed the leader

**Seen.** Found by a check of the clients' interfaces. Eight Writes each had four multicast groups of a million empty replicas, in 2 MB.

**Cause.** An update is one step of the leader's. It converted each replica, and only then checked their number. So it did with a match's fields, an action's parameters, and the members of groups.

**Fix.** Each list's length is checked first, or only as many items are looked at as could be right. And a rejected update keeps only as much of its message as is sent.

**Test.** `test_a_list_that_is_too_long_is_turned_down_without_a_look_at_each_item` in `tests/p4runtime/test_costly_requests.py`.

**Cost.** One update may give a value set members with 32,768 fields in all, which is new. An entries file may give more.
