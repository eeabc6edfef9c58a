# An idle node that fell silent stopped edits, drains, writes and counts

**How it showed.** A paused endpoint with no traffic kept an edit and a drain waiting, and hid a crash's losses. Beside an idle
machine without power, writes got 503 for good. One packet to the rack freed them.

**Cause.** Nobody probed idle links, so the present routes seemed to work, and new ones seemed needless harm.

**Fix.** The neighbours probe a node that the leader cannot reach. And after a real failure, the flows of an endpoint that can be
invited no longer hold the repair back.

**Test.** `test_an_idle_rack_that_freezes_stops_no_edit_and_no_drain` and `test_an_idle_rack_that_is_silent_hides_no_losses` in
`tests/rollout/test_dead_links.py`.

**Cost.** Up to two more saves and configs for each silence.

**Found by.** The independent review of forwarding in 0.3.0.
