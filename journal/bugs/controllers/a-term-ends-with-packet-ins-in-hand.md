# The packet-ins that a term held as it ended were lost

**Seen.** Found by a review of the fixes for load, on a busy machine. At 600 packet-ins a second, three changes of the fabric cost a primary that read all the time 489 of them. They were counted as `cpu_unread`, and so
were some that did arrive. Three pauses of the leader at 1,200 a second cost 296 to 853.

**Cause.** An endpoint lent up to 256 at a time and kept only their number. A change of fabric makes two terms, about a second apart. The middle one fetched a backlog, ended, and wrote it off.

**Tried first.** Loading the pipeline before the first fetch, so that a term does not wait for a worker with packets in hand. The same run then lost 466.

**Fix.** The endpoint keeps a loan's frames until it is settled. Each fetch names the loans that the leader holds, and any other open one is lent again, whole and under its old name. A term that has ended cannot say
how far it got. So the leader announces each loan to a relay, which notes how far it has come and passes over all before that. Only a relay that was the primary before is sent a loan again.
For any other controller it counts as missed, as it did, since that could get a packet twice.

At 1,200 a second, three changes of the fabric, three kills and three pauses of the leader then lost none, repeated none and reordered none, in one run each.

**Test.** `test_the_packet_ins_that_a_term_holds_as_it_ends_are_not_written_off` and the two after it in `tests/p4runtime/test_fetching.py`, and
`test_it_is_lent_again_instead_for_as_long_as_a_controller_may_return` in `tests/emulator/node/test_cpu_ports.py`.

**Cost.** One more small message to a relay for each loan. If no controller returns, a dead leader's loans are counted after 35 s, with the packets that wait, and not after 3 s.
What a leader has written to a connection that then breaks is still lost, uncounted.
