# Packets that wait on a switch can meet a register after later ones

> **Mended in 0.5.0** by [marks](../../../docs/design/forwarding.md#order-at-a-register), which replaced all the waits below. A late packet is dropped, and counted.

A review of [the fix for their order](a-fence-in-a-flip-reorders-a-flow.md) found these gaps. In each, nothing is lost and `register_losses` does not rise.

**In a flip: mended.** A switch ahead of a register's owner was paused for 1.5 s just as a flip left it. In about half of the edits, some 240 later packets met the register first:
the port held the new routes' packets, but the owner had run them by then.

Now an owner that is about to begin holds its packets while older ones, which have no port yet, are stuck. It cannot let those go first in the next generation, since
every rule of hand-overs has the older generation go first. So the leader lays a `Resume` for the owner's packets too, with a higher rank, and the owner then *gives way*:
it buffers them unrun. With no such route it runs them itself, so the wait costs no packet. The same case then showed in none of 8 edits.

**Behind a link that is taken for dead: mended.** Packets wait on a leaf whose link has broken, and new routes took later ones by the other leaf. In a real cluster, 11 of 18
pauses of the only spine had reordered a flow. The ports wait while that link is in hold-down. If the stuck packets still have a register ahead, the ports now also wait
once it is taken for dead, or for a silent switch. By the end of that wait a leader has resumed the packets, or dropped them. In the simulator, cuts of 1.4 to 3.2 s had all
reordered a flow at its register, and none of 1 to 5.8 s does now.

**At an owner's gate: mended.** Packets that waited there for a receipt escaped `Overtaken`. If their owner then went on alone, they were buffered, and met the next register after those of the backup.
Now they are dropped, and counted, if they get stuck. Random faults in the simulator found this, and the last test in `tests/rollout/test_order.py` has it.

**What is open.** With one flow and one to three random faults on its way, 4 of 347 simulated runs reordered it at a register, each with several faults. That was before the fix for the gate, and 8 did before the backups waited.
- A `Resume` that has no route yet takes stuck packets into its own generation, and announces them as that one's. So that generation's owners do not wait for them, and its ports only once it has woken.
  The word would have to name the generation that they entered, and the leader would have to let those owners give way. `test_so_does_one_whose_routes_have_resumed_them_with_no_way_on` is expected to fail.
- A check paused an owner for 1.1 s just after a flip. In one trace of 48 tries it woke and waited for stuck packets. The routes that resumed those had no way yet for its own, so it ran them first.
  To give way to a `Resume` that waits would close that, and could lose those packets instead. It was not tried. In other runs, packets from just before the pause ran after 100 later ones. That is untraced. Neither has a test.
- An owner that is deposed passes its standby the packets that it had held, although that may have run later ones. This was read from a trace, and has no test.
- Within one set of routes [a hop that returns](a-change-of-hop-reordered-a-register.md) and [a backup](a-backup-passed-packets-on-their-way.md) both wait for the old way. They give up after 1.5 s with no answer,
  and after 15 s of queue. Packets that a standby still cannot run by then are passed, and not dropped. A backup does not wait for packets that a standby has buffered unrun, or that a deposed owner is passing to it.
- The drop of overtaken packets is too wide. A buffer does not know by which link a packet came, so an entry that several sources share drops the others' packets too. To know it, each packet's
  origin would need its link, in both packet loops. `test_losing_one_upstream_switch_drops_none_of_the_stuck_packets_that_came_by_another` is expected to fail.
- A rack that is invited waits for nothing, so packets that its switches have kept for it come after later ones. They have met their registers in order. To wait would cost it
  2 s at each return with no leader, and keep no order then. The promise check found this, and `test_new_routes_do_not_pass_the_packets_that_wait_for_a_paused_rack` shows it.
- Each wait ends after 2 s. Stuck packets outlast it if there is no leader, or their switch is out of its reach, or they wait for a switch that is being reprogrammed.
  So they do if an owner has waited for them in a flip and the next routes have no way for them either.

**Test.** `…meet_their_register_first` in `tests/forwarding/test_order.py`, and in `tests/rollout/test_order.py` the first and `test_nor_those_whose_link_was_taken_for_dead`.
`test_nor_does_a_switch_that_is_short_of_a_core_for_longer` in the former is expected to fail, and so is
`test_a_backup_does_not_pass_a_packet_on_a_switch_that_is_short_of_a_core_for_longer` in `tests/forwarding/test_overtaking.py`.

**Cost.** After such failures a deployment's ports, or its registers' owners, stand still for up to 2 s in one generation, and so do a controller's writes to those registers.
The repair takes more route entries. Stored: `Wait.holds_ports`. Protocol: `awaited_resumes` in routes.

**Found by.** A review of the fixes for order.
