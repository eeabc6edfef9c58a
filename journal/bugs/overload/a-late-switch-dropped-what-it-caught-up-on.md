# A late switch dropped what it caught up on

**How it showed.** Two switches in a row were each paused for 0.7 s, on a path that was 90% full. About 530 packets were
`link_overload` each time.

**Cause.** A link keeps a second of credit, and dropped whatever a queue of 50 ms could not take.

**Fix.** Packets wait for credit. Memory is bounded at the ingress instead: a queue that goes on growing, or that is among the
longest once 128 MB wait, has notices limit its own deployment's ports. A queue that drains limits only excess. The rule that cut
a standing queue to 1 MB has gone, since other deployments' messages no longer wait behind it.

**Test.** `test_a_link_carries_no_more_than_its_capacity_and_the_rest_waits` in `tests/emulator/node/test_traffic.py`, and
`tests/emulator/node/test_backlog.py`.

**Cost.** Up to 256 MB for a link, and delay where there was loss.

**Found by.** The independent review of the packet engine in 0.3.0.
