# Every fix of 0.7.0

The [changelog](../../CHANGELOG.md) has those that matter most.

## Bugs

- A burst of up to 16,384 digests reaches the controller whole. At 40,000 packets a second, part of a burst of 10,000 was lost as `digest_over_rate`.
- An upgrade no longer loses the packets that a rack is buffering. It waits for them, and `tasuki machines` says so.
- An upgrade restarts no rack while one of its deployments rides out an outage, which could reorder flows.
- An edit during an overload no longer drops a port's backlog as `no_path`.
- `count_gaps` no longer rises for a rack that restarted in a planned stop, if the leader changes before that rack is heard.
- A register waits for resumed packets that are only on a slow link. After 2 s they used to be dropped as `overtaken`, although no node had failed.
- With switches that take long to reprogram, an edit that fits no longer gets 503 while it waits for room.
- A rack no longer sends into a path that has broken while it was idle, or whose failure it has yet to hear of. It needs a [lease](../../docs/design/forwarding.md#leases), and otherwise keeps its packets for any later routes. The first packet after 2 s of rest, or after a flip, waits for one round trip.
- `tasuki store restore --only` no longer lifts a pause that somebody had asked for.
- An undo of `tasuki store restore --only`, or one behind a pause after `keep_entries: true`, no longer brings back a row that was deleted since.
- An undo to a held undo has the rows that it had brought back, also after another undo has passed over it.
- An undo to before `tasuki store restore --only` no longer brings the backup's rows back, if a later restore or edit had replaced them.
- An edit that had to be split afresh could get the plain split, or be refused as `internal_error`.
- `late` now counts packets that are passed when a register's owner yields, or after a repair has resumed them.
- `count_gaps` no longer rises when an upgrade restarts a rack that had just been out of reach.
- `count_gaps` rises if a controller's packet-outs may have died with its orchestrator or its `tasuki connect`.
- Where route entries are short, no backup leads to a copy that they leave with no way on. A failure could send packets there to be dropped.
- Flows no longer wait for a leader if a failure makes a register's owner yield while its way to the standby rides out an outage.
- A deployment that leaves a switch whose links have all failed no longer moves to switches that cannot be drained, which held up its edits.
- Packets that had lost every copy of a segment were dropped if a new copy was already loaded, and had yet to take over. They now wait for it.
- Retiring or draining a link on a full fabric no longer starts a move that cannot end, and that got the undo refused.
- A hop that returns waits for a slow backup's queues, whose packets it used to pass uncounted after a second. A restore uses the last counts of a rack that was dead meanwhile.
- Counters and packet counts that nobody has read outlast the killing of every process. A register's log that was set back in place, as by a snapshot, is reported in `register_losses`. Both use files in `/dev/shm`.
- Packet-outs that wait in a leader are counted by the next one if they have waited for 0.1 s. It used to take up to 2 s.
- An undo no longer takes an argument from a held version's file for a written one because the row has rates. It is refused where 0.6.0 held the version, and so left no record of who gave the argument: write the row again, or resume first.
- Rows, members, value sets and direct counts follow their enum's member when an edit renumbers it, and a signed value keeps its sign when its type widens. They used to change their meaning in silence, or get the edit refused.
- Adding or removing a table no longer gives another table's unnamed counter or action profile a new name, or its members to a different table.
- An edit is refused that gives a removed direct counter's name to another table, whose rows used to show the old counts.
- A P4Info is taken if it has a value set of an enum with values.
- Registers outlast the killing of any or all processes, also on a cluster of one machine, and with `copies: 1`. A controller's write is synced before it is answered. A loss of power costs at most a second of packets' writes, and is reported.
- A restore keeps the registers of each deployment whose acknowledged version is unchanged, even if the backup was taken during a start or a rollout. It reports no loss for a register that was never written.
- `register_losses` rises at a register's second loss, even if its routes have not changed since it recovered from the first.
- A repeated register write is made once, however late, with or without `idempotency-age`, and also across a stop or a restore.
- A start or a restore no longer waits for room in the store for a register. The switches hand the cells over themselves.
- A deployment with no path is no longer listed as `live`. Each has a [`health`](../../docs/operating/failures.md#health) of `healthy`, `degraded` or `down`, with reasons, metrics and alerts.
- Ingress clones of recirculated packets work where the deparser leaves out or reorders headers. They were refused, or dropped with a warning.
- Small deployments with `copies: 1` no longer stop edits and drains. They get [spare copies](../../docs/design/placement.md#only-copies) where too few switches could be reprogrammed, and a refusal names who pins the others.
- An edit that would fit but for a failure waits, or gets 503. If it needs the room of a switch that is long lost, its refusal says so.
- A refusal names `max_hops` where that is too low for the ports or for the program.
- A drain's dry run no longer calls a switch blocked, with no reason, beside a deletion or a rollout.
- `plan --replay` and failed tests name the parser where it is the cause, and never call unchanged code different.
- With two tenants off loopback, neither's hosts can send on the other's VNIs.
- The limits on the store's room hold on an etcd that does not tell its quota, and from a leader's first request.
- Whatever was written over a slow link to etcd can be read back over it.
- No token is in a link. `tasuki page` prints a link that works once, and the page then has a read-only session that is worthless to a stranger at a stopped cluster's port.
- An orchestrator that does not lead checks who listens at the last leader's address before it sends the operator's token there.
- `plan` and `apply` name each table that written rows keep different from the file. `plan` used to say "no change". `GET /v1/deployments/NAME/drift` has the counts.
- An argument or a rate that a held undo gives back ends with that undo. An argument that is written behind a pause is kept even if the held version already had the same value.
- An edit behind a pause no longer discards a written row that does not fit it, or replaces a written argument, because a held file had that row's key.
- An undo gives back the arguments that a row lost as an earlier undo brought it back, and those that were written to a held version before two undos.
- An undo no longer keeps an undone file's row because it equals a deleted one.
- A row that an undo brings back without its rates gets them with the next undo that has the meter.
- An undo to a held version that was itself undone ranks rows of equal priority as that version did.
- An undo no longer brings back a deleted row because a held version's file had that row.
- `discarded_rows` counts a deleted row that a const entry brings back, also if its key's mask and width change.
- An undo brings back the written rows that a held version discarded, even if more than ten versions were held behind the pause.
- A pause or a replacement of a register's owner no longer loses the digests of delivered packets. Digests that are dropped with their packets count as `digest_switch_failure`.
- A node's packet counts and counters outlive its process. After a crash they are exact again once it has restarted, and `losses` does not rise. `unknown_fate` and `count_gaps` wait up to 4 s for that.
- A status takes its queues, its losses and `count_gaps` from one moment. A rack that restarts unheard in a planned stop leaves no false gap.
- `tasuki store restore` first stops a running cluster, so it loses no packet in flight. After the loss of the store, the packets that it loses are counted. It reports counters that were cleared after the backup.
- `switch_failure` no longer stays too high after a restore beside a silent rack, after a rack restarts with its final counts given, or on opening a crashed folder of 0.3.0. `counts_age_s` was up to 0.5 s too low.
- Packet-outs keep their order across a change of primary, and none is lost in an upgrade. Those that come in a stop or a restore, or wait in a leader that fails, are counted.
- A stream that is cancelled as the leader dies no longer stays the primary. A pipeline config that waits for a worker is answered within 120 s.
- Waiting packet-ins and digests outlast a planned stop that has no leader.
- A switch that has ended on SIGTERM and stays down no longer blocks reads and writes of its deployments' counters.
- The white space in a program's file no longer counts towards its 64 MiB. p4c's indentation could make a source of 16 KB too large.
- An expression may nest 1,024 operators, and an action 256 `if`s. A sum of 90 terms was refused.
- A table that matches one field twice takes rows from files and HTTP, and lists both keys. The second is `NAME#2`.
- Controllers can use a program in which two actions have one name and different parameters.
- `fabric import` takes a containerlab lab's Linux routers for switches, whatever their image. It names each role that it guessed, and each link and host that it left out.
- `entries list` and the page show const entries. They and traces word a row's values alike.
- The page stays on the deployment that it shows, can page through and search a table's rows, and shows the trace that its address names.
- The page shows drained links, each deployment's health, lost copies, and the serving version's switches while an edit waits. A link's drain no longer flashes "No orchestrator leads".
- A P4Info's `weights_disallowed` is enforced.
- `table_add` with no `=>` may have one word after its keys, as in `simple_switch_CLI`.
- A tenant's packets could enter the deployment that had their VNI before, at a rack that was wrongly said to be off.
- A restore lists each deployment, version, write and tenant that it would take back, and `--dry-run` does only that. It keeps tenants' present tokens and the audit trail, and gives no version number or revision twice.
- If one failure cut a register's standby off from its owner and its arbiter, packets that were sent up to 1.4 s later were lost as `overtaken`. They now wait at their rack.
- A flip lost the packets that waited on switches while a register's owner awaited a slow standby.
- After a failure, buffered packets reached their port up to 16 s behind later ones of their flow. Later packets now wait for them. Those that a silent switch hid are delivered, and counted in a deployment's `late`.
- A tenant that kept rewriting wide rows or large groups took about a gigabyte of each of its switches. Its superseded rows now take at most 192 MiB.
- `plan` names the tables whose keys change width, and does not advise applying an unchanged file.
- A comment in front of a JSON file is named as its fault. A containerlab lab with an empty `name` is named after its file.

## Speed

- A replay and a deployment's tests look a large table's rows up where they are packed. They used to decode them all, which took half a minute for two million.
- The commands keep p4c's outputs in `~/.cache/tasuki`, and do not run it for an unchanged program.
- On a full fabric, an edit seldom needs carving or a second outage, and a drain takes one outage at most. `tasuki workload full-shared` and `full-packed` generate such fabrics.
- An edit is analysed while it is still being read, and its cuts and bytecode take less time. Moving a program's lines no longer reprograms a deployment of one segment. A deployment's first edit after the upgrade may change all its segments.
- A fabric that is offered more than its machines can carry goes on delivering what they can. The surplus waits at its rack, and is shed there if the overload lasts. It used to fill the switches, and little came out.
- A backlog that fills a link's memory for a moment has its tenant shed for that moment, and no longer until every queue has gone. Any limit on traffic within demand is out of the way 2 s after the last notice.
- A register's writes, and the messages of a rollout, no longer wait behind their deployment's packets for a busy link.
- An edit no longer waits while a switch that it shares loads another tenant's large table. `tasuki apply` sends several files side by side.
- Among hundreds of tenants, an edit is placed where its bystanders can ride the outage out, and the leader spends less on counts and on deployments at rest.
- etcd's client runs in a process beside each orchestrator, and takes less of the leader's time.
- What waits for a slow or silent neighbour stays in the native datapath. It used to pass through Python at twenty times the cost, so a short stall became a lasting one.
- Links within one machine carry their packets in [shared rings](../../docs/design/datapath.md#shared-rings). `tasuki up --no-shared-rings` keeps to sockets.
- Endpoints choose their [batch interval](../../docs/design/datapath.md#batching) from the packet rate and the cores. Under heavy traffic a packet waits longer where it enters, and the machine has cores to spare.
- A machine parses and compiles each segment once for all its switches, in a warm [loader](../../docs/design/southbound.md). That takes under half the processor time.
- An edit that changes many long segments, as is common in programs from p4c, tries them on several cores.
- A successor [takes over](../../docs/operating/failures.md) sooner. An edit that is under way when the leader is killed or cut off is live in about two thirds of the time.
