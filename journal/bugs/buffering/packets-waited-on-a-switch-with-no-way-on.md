# Packets waited on a switch that had no way on, and were lost there

**How it showed.** A rack woke after a flip, and its leaves ran the old first segment on 300 of 300 new packets, which no later
build could finish. Elsewhere, packets died with the switch that buffered them.

**Cause.** A switch that had lost every hop went on taking packets.

**Fix.** Such an entry sends `Refuse` to its sources, which buffer in its place and may refuse in turn. So packets wait untouched
at their ingress. Letting the sources take their backups instead was tried. It delivered more with no leader, but later packets
overtook those already buffered.

**Test.** `test_a_rack_whose_switches_wake_after_a_flip_keeps_its_packets_untouched` in `tests/rollout/test_late_ports.py`, and
`test_packets_do_not_wait_on_a_switch_that_has_no_way_on_and_so_do_not_die_with_it` in `tests/rollout/test_dead_links.py`.

**Two gaps, from a review of this fix.** A switch that came back repeated its refusals only *behind* its `Rebind`, by when its source had
sent it a whole buffer. They now go ahead of it (`tests/forwarding/test_order.py`). And a last segment that still reached its own rack
went on running packets for the others, which then had no way out. It now refuses if its switch has lost every other switch
(`tests/rollout/test_dead_links.py`). To refuse whenever any port is out of reach would let one dead rack stop all the others.

**Cost.** One new message between nodes. An endpoint's 128 MB now serve what several switches buffered before. In the second gap,
the rack's packets to itself wait with the rest, which was [a bug of its own](a-dead-spine-stopped-a-racks-own-traffic.md).

**Found by.** Work on another fix, and a review of that fix.
