# Packets that waited on a switch were passed by later ones

**How it showed.** A program's only host was paused for 1.5 s as an edit flipped away from it. In each of four turns, 32 to 60 packets of one flow
came after later ones. It is a gap in [the fix for stalls](a-stall-in-a-flip-reordered-a-flow.md). Resumed packets could also be
[passed on a faster route](buffered-packets-were-overtaken.md), and so could those of a rack whose only uplink was fenced in a flip.
A later review saw the same with one pause of the only spine, and in every upgrade, on the way to a rack that restarts: each repair left one more buffer on a switch.

**Cause.** At the fence, the switch before the host buffers what it had queued. The old entries close all the same, which ended the new `Deliver`'s
hold. The buffered packets followed in the `Resume` of a third generation, mixed with that one's own.

**Fix.** A switch floods `Stuck` while it has such packets, and ports hold later ones meanwhile (`forwarding/machine/stragglers.py`). Resumed packets
get entries of their own, with a rank (`place/routes/pickups.py`), and a `Deliver` or an owner's `Run` waits for those of lower rank to close. A new
`Ingress` waits while the old one has packets queued for its only link.

**What lost.** To mark a `Close` that follows a dead source needs no flood. But only a leader could then say that nothing was left behind, so every
repair would have delayed its packets, and a flip with no leader by 2 s.

**What is left.** [Some gaps](stuck-packets-can-meet-a-register-late.md) are open. The waits are bounded, [as they must be](a-stall-in-a-flip-reordered-a-flow.md). Where the entries would take over half of what a
switch has for the generation, resumed packets share the others', as before. A rack that returns by invitation waits for no stuck packets.

In 60 runs of `tests.simulator --paths`, each with several failures, three then still had a packet out of order, where 19 of 50 had before. In each, a backup or a
hop that returned had passed packets inside or behind a failed switch, with no flip.

**Test.** Most of the second half of `tests/forwarding/test_order.py`, and `tests/rollout/test_order.py`. The test of flapping links in
`tests/forwarding/test_rebinding.py` now lets these waits end before it reads the accounts.

**Cost.** One message, and a field in each entry, in `Run` and in `Deliver`. More route entries after several failures. With no leader to resume them, stuck packets hold their
ports' deliveries for up to 4 s, once in each flip.

**Found by.** A review of the fixes for failures.
