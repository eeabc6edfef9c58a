# Buffered packets were overtaken

**How it showed.** A rack's switches woke with no leader. When one came, a flow's count stepped back by about 20,000.

**Cause.** Buffers were let go 2 MB a turn while new packets already passed, several buffers of one port in no order, and by
another route than their flows took.

**Fix.** A group's new packets queue behind its buffered ones. At an endpoint, all that is buffered for a port enters the new
`Ingress` oldest first, and that one buffers its own meanwhile. With [refusals](../buffering/packets-waited-on-a-switch-with-no-way-on.md),
most packets now wait there. For those that wait on a switch, the ports wait until it has flooded `Resumed`, or for 2 s. They could
still be passed on a faster route, which has [a fix of its own](a-fence-in-a-flip-reorders-a-flow.md).

**Test.** `tests/forwarding/test_order.py`.

**Cost.** A port's new packets wait for as long as its backlog takes, and for one flood after a repair that resumes packets.

**Found by.** The independent review of the promises in 0.3.0.
