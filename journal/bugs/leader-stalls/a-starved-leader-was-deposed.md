# A starved leader was deposed

**Found by.** The work on [busy leaders](busy-leaders-deposed-each-other.md).

**How it showed.** Twenty tenants deployed and polled, while the leader was let run for 3 ms in every 300. It lost its term within 50 s.

**Cause.** Its heartbeat waited for its turn on the event loop. By reading, there was a second: a leader with a late heartbeat looks for its peers, and a timer of that same loop made them seem out of reach, so it gave up its term.

**Fix.** [A pulse](../../decisions/a-pulse-for-a-starved-leader.md), and the kernel times the look. The leader then kept its term, and acknowledged 8 versions where it had acknowledged 1. None went live in that time. That is one run of each.

**Test.** `tests/store/test_pulse.py`, and `test_a_starved_event_loop…` in `tests/control/test_giving_way.py`.

**Cost.** See the decision.
