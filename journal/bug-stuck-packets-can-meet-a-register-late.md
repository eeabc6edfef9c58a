# Open: packets that wait on a switch can meet a register after later ones

A review of [the fix for their order](bug-a-fence-in-a-flip-reorders-a-flow.md) found these gaps. In each, nothing is lost and `register_losses` does not rise.

**In a flip.** A switch ahead of a register's owner is fenced just as a flip leaves it. The port holds the new routes' packets, but the owner has run them by then.
For it to wait, the resumed packets of a *third* generation would have to run ahead of the second's, and every rule of hand-overs has the older generation go first.
That was not tried.

**Behind a link that is taken for dead.** Packets wait on a leaf whose link has broken, and new routes take later ones by the other leaf. While that link is only in
hold-down, the ports now wait: in a real cluster, 11 of 18 pauses of the only spine had reordered a flow. Once a probe of the link has failed they do not, since it may be
out for good, and every flow would stand still for it. If it heals before the packets are swept, they follow later ones.

**Within one set of routes.** A backup, or a hop that returns, takes later packets at once, while earlier ones are inside a silent switch or stuck behind
another hop. A backup that waited would stop every flow at each failure, until a leader had looked.

**Test.** The last two of `tests/forwarding/test_order.py` and of `tests/rollout/test_order.py`, which are expected to fail.

**Cost** of the part that is mended. A deployment's ports stand still until the hold-down ends, which takes about 0.5 s, and for 2 s at most in one generation.
Stored: `Wait.holds_ports`. Protocol: `awaited_resumes` in routes.

**Found by.** A review of the fixes for order.
