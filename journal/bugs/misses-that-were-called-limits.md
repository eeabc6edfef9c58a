# Open: missed promises that the documents had called limits

A model that wrote none of the code found these by [holding the documents against each other](../runs/the-documents-against-the-product.md). No fix was tried for any of them.
Those with no test were only read or measured earlier, and none was written for lack of time.

| miss | promise | cause, and what a fix needs | test that is expected to fail |
|---|---|---|---|
| Queues are lost after 4 s. | P72, P147 | The leader then counts them as lost, and no count may fall. A queue on a dead machine has no second copy. | `p4runtime/test_listeners.py` |
| An arbiter's writes have no capacity. | P31, P39 | Only the route from owner to standby is booked. | `place/test_spare_load.py` |
| A machine that was wrongly given up serves an old version. | P16, P60 | It cannot hear. Only leases could stop it, and they would stop traffic whenever the control plane is away, against P100. | none |
| Backups are taken after 7.2 s. | P39, P40 | A stalled session looks like a full network. A shorter wait fenced neighbours that ran. | `emulator/node/test_greeting.py` |
| The accounts need a third term. | P45 | Both nodes that knew where a packet came from have died. Packets would have to say so. | `rollout/test_unheard_copiers.py` |
| A domain's backups have no capacity. | P40 | Only each switch's failure is played through, and only for pairs in `demand`. | none |
| 3 million packets a second lose 13%. | the operator's rate | Too few cores for the switches' speed. | none |
| A large tenant overloads its rack's machine. | P38 | The placer knows nothing of cores. | none |
| A large file delays others' edits. | P86 | The leader has one thread. | none |
| `place` ends late. | P36 | It prefers that to a refusal, for P287. | none |
| A paused writer blocks SQLite. | P90 | It holds the file's lock. | `store/test_paused_writer.py` |
| A meter runs on both sides of a partition. | P59 | Buckets have no vote, so that they stop no packet (P270). | `tests/rollout/test_parted_meters.py` |
| Order gets only 2 s beside a rack out of reach, and none across steered shards. | P49 | Such routes never close. Steered shards have routes of their own. | `shards/test_placement.py`, for the shards |
| An edit is refused beside a silent machine. | P35 | Seed 738774 of the promise check on 0.5.0. Not traced. | none |
| A rack's address changes. | P47, P77 | The address is its machine's. | `cluster/test_added_nodes.py` |
| A held-up rotation ends the old token early. | P81 | Chosen, so that a dead machine cannot keep a leaked token alive (P87). | none |
| A stop with no leader loses packets. | P77, P128 | Only a leader closes routes. | `cluster/test_planned_stop.py` |
| A controller sees a long change of leader. | P71 | The relay repeats calls for 30 s, and cannot resume a read. | `wire/test_relay_reads.py` |
| `cpu_unread` is too high. | P42 | P4Runtime has no acknowledgement of a packet-in. | `rollout/test_stored_queues.py` |
