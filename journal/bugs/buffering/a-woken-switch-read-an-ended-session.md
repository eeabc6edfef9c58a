# A woken switch read a session that had ended, and its stale packets met a register late

**Seen.** A check of the fix for order paused a leaf for 1.6 s, with no leader. In 5 of 52 pauses on busy cores, the 40 packets in its
socket reached the register behind 500 later ones.

**Cause.** By reading: a thread that is stopped after it has been given a socket's events still has those when it wakes, and they do not say
that the session has ended.

**Fix.** Before it reads a link that has been quiet for half a fence time, the datapath asks the socket again.

**Test.** `test_a_session_that_ended_after_its_events_were_given_is_not_read` in `tests/emulator/datapath/test_datapath.py`. It runs the
twin only, since the native thread cannot be given old events.

**Cost.** One system call when an idle link is next used.
