# A newcomer took the primary's place when the leader changed

**How it showed.** While the controller with id 100 stayed connected, one with id 1 reached the new leader first, was
told that it was the primary, and wrote.

**Cause.** The highest id was only in the old leader's memory.

**Fix.** Each role's highest id is stored before its holder is told that it is the primary, and forgotten with the
deployment's last call. A new leader inherits it, and gives it up if nobody has matched it after 35 s. A leader that has
stood still, and whose streams then end, does the same.

**Test.** `tests/p4runtime/test_leader_changes.py`,
`test_a_newcomer_that_reaches_a_new_leader_first_does_not_take_the_primarys_place`, and
`tests/p4runtime/test_arbitration.py`.

**Cost.** A commit for each new primary. If a primary dies with the leader, a controller with a lower id waits up to 35
s.

**Found by.** The independent review of writes in 0.3.0.
