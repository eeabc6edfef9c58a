# Packets were lost that were sent after a cut had healed

**Seen.** In network namespaces, packets that were sent 0.3 to 1.3 s after a healing were lost. In the simulator, a pod was cut off under traffic and edits, and its nodes came back to
the control plane 0.3 to 2.5 s after their links. About half of such runs lost packets from that time.

**Cause.** A rack that is cut off with its switches keeps its old routes. Its leaf can still reach the rack's own ports, so it does not refuse, and buffers all other packets
after running them. That went on after the healing. The leaf's first config then took those routes away, because their entries or segments were no longer those that serve.

**Fix.** The first neighbour that answers says that it no longer has the generation. That word goes back to the `Ingress`, which keeps its packets for the next routes.
See `forwarding/machine/dead_ends.py`. [A few cases are left](real-cuts-still-cost-packets-and-time.md).

To keep the old routes on the leaf lost. Nothing reserves room for their entries, and half-processed packets would need segments that are gone.

**Test.** The first two in `tests/rollout/test_healing.py`.

**Cost.** That port's packets to its own rack wait too, until new routes come or for 4 s. So does a port after several failures, if one of them was a restart. Protocol: `dead_end` on links.

**Found by.** The promise check.
