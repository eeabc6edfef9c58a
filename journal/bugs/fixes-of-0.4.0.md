# Every fix of 0.4.0, with its cost

This is as it stood at that release, commit 6592c82d. What it says of registers' holders, the order of packets, packet-ins, digests and stops
has since been replaced: see [the changelog](../../CHANGELOG.md).

## Registers and counters

- Two holders of a register that wake together do not both run. **Cost:** for 1.5 s after a standstill, a holder does not go on without the other.
- An owner that wakes with only one route to its standby waits to hear whether that has taken over. **Cost:** up to 1.5 s more, if the standby has died just then.
- A switch that becomes a standby again does not stand in on the cells that it had before. **Cost:** flows wait for a leader if an owner dies amid two flips.
- An owner that is paused or cut off in a flip lets out no packet whose writes its standby has overtaken. **Cost:** it drops what waits at its gate, even if the standby has not taken over.
- Only one holder of a register runs in a cut, even while a drain or an edit makes both of their routes cross one switch, unless the cut is at that switch.
  **Cost:** such holders get a witness, and with no leader a domain's crash can stop them as it can others. **Format:** `Export` and `Import` have `shared`.
- A standby that wakes from a freeze, or is cut off after an earlier break has healed, no longer runs packets on cells that its owner has gone on from.
  **Cost:** where a register's two routes share a switch, a standby takes over no sooner than 1.5 s after it has stood still. An idle witness answers five messages a second after a break.
- A digest, or a controller's read of a register, tells of no write that the standby lacks. A controller's write waits unmade while a new standby gets its cells.
  **Cost:** they take a round trip to the standby longer. A packet that a replaced owner drops takes its digest with it.
- An owner sheds excess by the slowest link to its standby, and not by its own. **Protocol:** receipts carry that speed.
- A well-filled register is handed over, or sent to a standby, in about its own size. Flows used to wait 16 s for 512 KB of Bloom filters at 10 Mbit/s. **Protocol:** such a copy is in planes, and not in records.
- A flip that keeps a silent owner no longer wipes what its standby ran in the old routes.
- A holder that later routes leave out runs no more packets for a rack that has not flipped. A register can be read and written while no packet can reach it.
- A flip sends a register whole only to a standby that lacks it. **Protocol:** register writes have `since`.
- A standby that takes over just as new routes are laid hands its writes to their owner. **Cost:** the first flip after an owner has lost a link moves the register.
- With no leader, flows reach the standby after the crash of the owner's whole domain. **Cost:** a few more route entries.
- Undoing an edit that never served keeps the registers. A register keeps its presets through an edit that gives none.
- A switch drops a register's cells only once newer holders have confirmed them, and a hand-over that breaks is repeated. So no pause or cut
  empties a register. **Cost:** while every switch that has the cells is silent or cut off, the deployment's flows wait, and are then dropped as `no_path`.
  They used to go on with empty cells. `drain --allow-drops` gives up a holder that has been silent for 60 s.
- A register with no standby, because that is away or `copies` is 1, is stored by the leader every second, so one crash no longer empties it. **Cost:** a commit
  a second for each such deployment whose cells change, and 20 commits or 1 MB a second for all together. A switch that has a register's only spare copy drains once the first copy is stored: about 0.1 s later, and more for a large register.
- A register keeps its cells through versions that declare it and do not use it. They are kept in the store. **Format:** builds have `unused_registers`.
- A packet leaves a register's owner, and a controller's write is answered, only once the standby has the writes. So an owner that crashes, freezes or is cut off takes none with it.
  **Cost:** such packets take a round trip to the standby longer, and up to 10 ms more, or 50 ms on a busy machine, and pass through Python in batches. They wait while a standby or a relay is silent, for about a second,
  and while a new standby gets its cells. An owner that is replaced loses what it was keeping, up to 0.3 s of packets or more if its route was slow, as `switch_failure`. While its writes fill the link to the standby, excess is shed. **Protocol:** links have the message `receipt`.
- A standby whose route from its owner has broken catches up when that is back, with no leader. **Cost:** a snapshot after each break.
- A controller's register write that is repeated after a change of leader is made once, even if the register has moved. **Protocol:** register writes carry the names of recent orders.
- `VERIFY_AND_COMMIT` keeps all that its own version counts, and clears millions of counters at no cost. **Format:** builds, bindings and deployments have a `counter_epoch`.
- `VERIFY_AND_SAVE` and `COMMIT` start registers and counters afresh too. **Cost:** registers cannot be written between the two.
- An edit that brings other rows leaves the direct meters of the remaining ones as they are.
- An edit that changes a register's presets to 0 starts it afresh. It used to be ignored.
- Over P4Runtime, a register that is only declared is read with the cells that it keeps, and not as 0.
- Overlapping Writes that set only cells no longer mix at a change of leader. **Cost:** one more commit for a keyed Write of several cells of registers.
- To clear or set many counters is worked out beside the leader's other work. **Cost:** reads of that deployment's counters wait meanwhile.
- A meter goes by the clock of the switch that owns it, even if its program reads the timestamp in an earlier segment, on another machine.
- A meter that moves to another machine is not refilled. **Protocol:** its cells travel with the time of their machine's boot.
- A table with a direct meter can be made smaller with `keep_entries`, whichever rows are left.
- An edit that resizes a meter, or the table of a direct meter, no longer refills its buckets, even those of a row that was once deleted and inserted again. **Cost:** at each flip, the owner looks at every row that has rates, and at every cell in use.
- Buckets with no standby are stored like other registers, so one crash no longer refills them. **Cost:** a commit a second for each such deployment while its meters are in use.
- After a planned stop and a reboot, or a start from its backup elsewhere, buckets have refilled by the time that has passed, and no more. **Format:** a meter's stored pages have the time of their machine's boot.
- A standby that misses writes during a flip does not replace a silent owner either. **Cost:** flows wait for that owner, as they do outside a flip.
- While the route of a register's writes is broken, the witness's route carries them. **Cost:** a snapshot, and writes on capacity that is not reserved, until there are new routes.
- Once both routes between an owner and its standby have broken, at most one of them runs, and a standby that has missed writes does not replace an owner that is only silent.
  **Cost:** after several failures that break both, such as of a relay and then a holder, packets are buffered until a route returns or a leader has laid new ones.
  If the owner falls silent before a standby that was away has caught up, its flows wait for it, and are then dropped as `no_path`, as they are when it has no standby. So they do
  for as long as a partition lasts, if the leader still hears the owner, and knows that it has writes which cannot reach the standby.
  **Protocol:** links carry `broken` and `ahead`, and reports have `ahead` and `behind`. **Format:** `Export` and `Import` have `relays`.
- The crash of one domain stops no holder in another, if their routes can cross a third. **Cost:** the witness's route may be two hops longer. A holder whose partner's
  whole domain is cut off goes on, so its writes are lost if the leader is in that domain, and cannot reach it.
- A standby does not replace a silent owner while no packet could reach it, nor for 1 s after switches return that fell silent with the owner.
- A register that is only declared keeps its presets too. **Limit:** a version's unused registers may keep 64 MiB of cells.
- A standby that once took over is sent its owner's cells again, so a later drain no longer changes them.
- Registers are read, cleared, saved and restored in compressed pages, so a large one stalls no switch. `GET /registers` gives a large register in parts, with
  `next_index`, and the client and `tasuki registers` join them. It reads the version that serves, even behind a held edit, and is 412 while the cluster is stopped.
- A planned stop waits for as long as it makes progress, and survives a signal in the middle of `tasuki upgrade`. `POST /v1/cluster/stop` is 412, and `tasuki up` and
  `tasuki cluster stop` **exit with 1**, if something could not be saved. What an interrupted stop or a restore loses is booked in `register_losses`.
- `plan` lists presets of 0 where the last version named none.
- A pause holds back even an edit that no switch could tell from the version that serves. Such an edit could erase an unused register.
- A resume waits for the edits that are under way. It could make one of them erase a register.
- Over P4Runtime a counter is neither read nor set without a silent copy. **Cost:** such calls are `UNAVAILABLE` meanwhile.
- The counts that a crash takes are reported even if the switch never restarts. **Format:** tallies have `is_loss_booked`.
- The counts of retired segments no longer slow everyone's edits. **Protocol:** a report names those that its stream has carried, in `still_idle`. **Format:** the store has them apart from the tallies.
- Counters are stored every 5 s while they count, and a crash that may have taken later counts is reported, in `losses` and as the event `counts_lost`.
  Edits that overtake each other report none.
  **Cost:** the leader reads up to 20,000 cells a second, and stores them in the new table `checkpoints`. Reports have `counting`.
- **Format:** saved registers are stored as pages, and those of 0.3.0 are migrated. They reach a switch ahead of its routes, one page to a request.
- **Protocol:** links have the messages `repeat` and `repeated`. Reports have `confirmed` and `lacking` in place of `incomplete`, configs have
  `kept_registers`, and stored generations have `keepers`.

## Entries and P4Runtime

- A gone primary's id is given up even if the leader changes while a newcomer waits for it.
- After a change of leader, packet-ins and digests wait up to 5 s for every role's primary. **Cost:** that delay, if a role has an id and no primary.
- An edit that only renumbers p4c's temporaries drops no digest.
- A primary that was away is sent the digests of switches that have left the routes meanwhile. **Cost:** its first digests then come up to 1 s later.
- A primary behind `tasuki connect` gets the packet-ins that a leader held when its term ended, each once. **Protocol:** a fetch names the loans that are held, and a relay is told of each loan.
  **Cost:** if no controller returns, they are counted after 35 s, and not 3 s.
- An undo that ends while no leader has a primary does not send old digests again.
- A primary that is on its way back keeps its place if its backup returns and leaves first, and if the network has cut its relay off.
  **Cost:** after a `tasuki connect` has been killed outright, a controller with a lower id waits up to 35 s to be the primary.
Written entries are no longer lost or changed:

- An undo keeps what a controller wrote after giving a meter rates, keeps a write that races it, and does not bring back a deleted deployment. An undo to a version with `keep_entries` goes back to the entries that it started from.
- `keep_entries` no longer applies old deletes to const entries or to a table that has come back, changes the order of rows, leaves out the clones of a written session, or reverts a value set. Sessions reach a new clone from egress, and meters can grow, shrink and go.
- An undo fills a table that has come back as its version had it, and a repeated edit says again how many writes it discarded.
- `keep_entries` keeps the parameters of custom CRCs, even if p4c numbers the hashes anew. The page shows values beyond 53 bits exactly. A trace that a flip overtakes is taken again.
- A repeated write is not made again in a later deployment of the same name, or after its receipt is forgotten. **Protocol:** a repeat has an `Idempotency-Age`. **Cost:** one that is over 30 s old may get 503 though it was never made.
- A client turns from an orchestrator that stands still to the one that leads, within seconds.
- An undo to a first version with `keep_entries` restores its entries. Written entries that an undo brings back count as written.
- During a pause, the serving version's own rows follow a member that is written, and keep their meters. The rates of rows that `keep_entries` does not take use no room. gNMI lists the ports that serve.
- The direct counts of deleted rows are forgotten. They used to grow until reading any counter deposed the leader. A P4Runtime read fetches only the counters that it names. **Protocol:** two new orders to switches. **Cost:** during a sweep, the deployment's own reads and writes of counters, and its inserts that have one, wait.
- Multicast groups and clone sessions are kept though the program cannot ask for them, and reach a later one that does. They used to be answered OK and thrown away. An edit with `keep_entries` to a program that has no use for them is no longer refused.
- `VERIFY_AND_COMMIT` starts its version on new registers, and clears the counters even if its caller gives up. A `VERIFY_AND_SAVE` that fails leaves no pause. **Cost:** a program with registers is rolled out even if it is the same.
- During a pause, P4Runtime reads the registers that serve. A write to one that the held version starts afresh is `FAILED_PRECONDITION` at once.
- A version with `keep_entries` is read as it was submitted. **API:** `with_kept_settings` gives it with the settings that it took over. `plan` lists another `fan_out` or P4Info. A repeated edit counts the discarded writes across a change of leader.
- A repeated write does not revert a value set, and a count is set beside an insert of its row that fails. A gNMI subscriber hears of ports that come and go.
- Digests that are gathered for long outlast a leader. **Cost:** with a long `max_timeout_ns`, a new primary gets more of them twice.
- Packet-ins that the leader holds when a stream ends, or when it dies, are counted as `cpu_unread`, and so are those that a slow role misses. **Protocol:** an endpoint lends them, and a new order settles the loan. **Cost:** a message for each fetch.
- In an edit of the controller's headers, each packet-in and packet-out has those of the version that it meets. **Protocol:** routes have their version. **Cost:** a stream's first packet-out, and the first after each flip, takes one more message. Packet-outs that a failure keeps buffered across such an edit are dropped, and counted.
- An undo sends no acknowledged digest again. A row is refused if its member does not fit the version that serves. A program with a name that begins with `tasuki.` is always refused.
- No P4Info, packet-out or idle row holds up the leader. **Limits:** a controller's header has 256 fields at most, a P4Info lists each name once, and a packet-out each field. **Cost:** rows with eight keys or more are swept more slowly.
- A dead primary's pipeline no longer wipes its successor's writes. **Cost:** a takeover waits for an edit whose caller has given up.
- A value set's write no longer fails once its version is acknowledged. **Cost:** if a pause overtakes it, it is answered after the resume.
- A rejected batch of register writes no longer makes every later leader hold such writes for 35 s.
- An undo to a saved version starts afresh, as that would have. **Format:** versions have a `counter_epoch`.
- An undo to the version with `keep_entries` that was the latest under 0.3.0 gets the entries that it ended with.
- No list mixes two versions' digests. **Cost:** an edit of a digest's members loses those not yet sent. Buffered packet-outs do not enter a version that has moved a field of their header.
- Wide digests, unread idle time-outs and cancelled calls no longer hold up or fill the leader. **Cost:** a digest counts once for each 8 members or 256 bytes, and 1 MiB waits for a controller.
- Packet-ins do not wait behind compilations, nor a deployment's first write for another's banks. **Cost:** up to twice as many splitter processes.
- A gNMI subscriber hears of ports that came or went between two leaders. `plan` lists a meter's unit, a digest's fields, and digests and rates that a file would bring back. `rollout diff` does not call kept rows removed.
- The row of an empty group counts its packets. An edit that moves the CPU port loses no packet-in.
- What is left of a repeated P4Runtime call does not go to a later deployment of the same name. **Cost:** a repeated pipeline that is over 30 s old may be `UNAVAILABLE`, as a write may.
- Rows that 0.3.0 stored with bits that their key's mask hides are rewritten after the upgrade, and **begin to match**. **Format:** a log's head says that this is done.
- No other write can make an atomic batch fail while it turns on a meter or a digest. **Cost:** that deployment's other writes wait for the rollout, and get 503 if that takes over 30 s.
- A value set can be emptied. A write must fit an edit whose caller has given up, and need not fit a dry run. A delete during a pause leaves const entries alone.
- A leader whose store lacks only writes is frozen, and a frozen leader takes no write.

P4Runtime:

- A newcomer cannot take the primary's place when the leader changes, and a backup cannot set its role's config.
- A call with the same idempotency key takes effect once and gets the same answer, as does an HTTP request whose program has changed since. A failed atomic batch makes no version.
- Entries for masked keys match. The row of an empty group misses, and no other row is tried. A row that is written again starts its idle time again. Rows of one priority are listed in the order in which they win.
- One `Read` sees the entries of one moment. Two batches that overlap leave what one after the other would. **Cost:** those that set counters or registers run one at a time, and a new leader has them wait up to 35 s for one that the last left half done.
- A primary's call that is under way as a term ends gets `UNAVAILABLE`, and no longer `PERMISSION_DENIED`. **Cost:** a denial reads the store once more.
- A primary's call that reaches a new leader ahead of its stream waits for it. A repeated commit does not end a later pause.
- Digests and packet-ins are not lost when another controller comes or goes. Digests and idle time-outs go on while a version is held.
- A controller that reads loses no packet-in that waits at its endpoint to a change of leader or of the fabric. **Cost:** up to 16 MB for each deployment at its endpoint, and with no leader they are
  counted as `cpu_unread` only after 35 s. **Protocol:** the leader tells an endpoint when nobody reads.
- Nor does it lose digests while there is no leader, or a new one waits for a worker, for up to 35 s. **Protocol:** a fetch of digests says how long its controller has been there.
- A store that is silent for some seconds no longer lets a newcomer take the primary's place, nor costs the primary packet-ins and digests. **Cost:** once a relay's probe has waited 2 s for the store, that deployment's packet-ins and digests wait, until 2 s after the last such probe.
- An undo after a change of leader does not send old digests again, and a backlog of packet-ins does not crowd digests out. **Cost:** up to twice as many messages wait for a controller.
- Streams outlast a long pause and a row of short terms. Packet-outs are not lost with a leader, nor the first packet-in with a primary.

Costs:

- A version that keeps entries stores the written ones once more, for an undo, which counts towards its tenant's share of the store. With 100,000 written rows on etcd, it was acknowledged in 0.14 s, against 0.06 s with none.
- An edit that changes what a table's rows mean copies the log, and its hosts are fed all written rows again. With those 100,000 rows it went live after 5.5 s, on three busy cores.
- Writes wait for an undo that replaces the entries, and at the start of a term for one answer from each of their hosts.
- While two versions with different entries share a segment, an insert needs room beside the rows of both.
- A drain that could only go ahead without a program's clones is blocked.
- If a primary dies together with the leader, a controller with a lower id waits for up to 35 s.
- A keyed Write that sets counters or registers takes one more commit, and so do a keyed pipeline and a new primary. The first packet-in after a lull takes one more round trip.
- A repeated write must have the same bytes, and not only the same rows. Writes and pipelines share one space of keys.

Formats: a stored version has `started_from`, an edit's receipt has `discarded_writes`, a log's head has `branches` and `election_ids`, and a receipt has `progress`. All have defaults. A lineage's number may have a branch's count above its 32nd bit. Packet-outs are numbered between a relay, the leader and the endpoint, and an order to write a register has a name.

## The compiler

- A frame that ends between two extractions of one header in a parser's loop no longer loses carried values.
- What an earlier compiler split is split again and rolled out, so **this upgrade reprograms the switches whose segments change**. Builds record
  their compiler (schema 4). One that cannot be replaced keeps the warning `outdated_split`.
- Negative action arguments work, whole and split. A controller reads them in two's complement. One that its parameter cannot hold gets 422.
- Counters count a packet's own bytes, wherever the program is cut. *Cost:* the plain split carries two more bytes up to its last counter.
- Every segment and bank is loaded, and held to the limit on work, before a version is acknowledged. *Cost:* an edit loads its changed banks once more.
- Parser loops no longer time out, or lose packets on `simple_switch`, once split. *Cost:* a loop that skips a computed length, or has very
  short rounds, now gets the plain split, which carries more bytes and may be refused.
- Nested saturating arithmetic no longer stalls a switch, and deep expressions compile. A moved varbit no longer kills `simple_switch`.
- Clones that were left out or stashed are tried again on each edit of the program. A session that could do nothing is turned down.
- An ingress clone on a later pass is parsed with the packet's first port. *Cost:* where the parser goes by that, the clone takes a pass of its own, so
  room is reserved for twice `max_passes` less one, a packet idles for one pass before its third and each later one, and envelopes grow by two or three bytes. If the deparser cannot rebuild the frame, the program is now refused.
- Egress runs for a replica to port 511, as on `simple_switch`. *Cost:* a program that makes copies may carry one more bit. In the best of four short searches, that made two of three real programs one byte longer.
- No packet is resubmitted with a frame that its parser has changed. *Cost:* a parser that copies or hashes into an emitted header now refuses `resubmit`.
- `tasuki place` starts again where making room goes round in circles. *Cost:* such a refusal takes up to four times as long.
- Segments that fit a switch only when packed together are placed. *Cost:* a refusal for lack of room may take about a second more.
- *Cost of all these in added bytes,* summed over a workload's deployments: none on `kestrel` (179) or on the 32 real ones (346), and 522 against 518
  on `kestrel --tangled`, whose worst stays 19. Each is one run of a search that ends by the clock. After the last of these fixes, 75 s on four
  overloaded cores gave 202, 376 and 559, with worst cases of 9, 83 and 19, and no fault or refusal. Those searches had far less processor time, so the sums do not compare.
- `proven` is true only for a sound argument. Refusals as `unsupported`, for `packet_work` and for an envelope are no longer called proven.
- A split no longer drops a jumbo frame of which its parser overwrites or skips over 2 KB. *Cost:* above an MTU of 2,049 such a program gets the
  plain split. If that does not fit, its `tenant_mtu_bytes` is 2,047, with the warning `frames_limited`. Builds record that limit.
- The plain split's notes of varbits no longer count towards `ParserTimeout`, which a jumbo frame of many options met only once split.
- On `simple_switch`, an earlier packet no longer steers the plain split's first segment where the parser reads an absent header. *Cost:* two parser steps for each such header.
- The plain split follows a header with a varbit through a copy, so such a program is no longer refused if its parser also loops.
- A link that is drained for maintenance no longer makes a refusal proven.
- A signed field, a stack of options, tables for two models and a spare switch no longer cause refusals.

## Secrets, tokens and costly requests

- `tasuki prometheus` replaces planted files, and wants a folder that only its user can write to. Its files are now all private.
- A version with very many unused registers no longer hangs every leader, and a register of 0 bits takes room. **Limit:** a version keeps the cells of 1,024 unused registers.
- **Limits:** each message of a gRPC answer must be taken within 60 s. A deployment's digests share the room for 65,536 unacknowledged messages, which each used to have.
- A P4Runtime update with a million empty replicas, fields, parameters or members is turned down at once. **Limit:** 32,768 fields in one update's members of a value set.
- A misspelt name, the graph of a large program and a P4Info that repeats an action or a header's field no longer stall the leader.
  **Limits:** a P4Info may list an action once, and a graph, a trace or samples of drops may take 64 MiB.
Mended:

- No other user of the machine is sent a token or a switch's credential, can take the API's port, or can plant a file that
  receives secrets. On one machine, a rotation replaces etcd's key too.
- A token that is replaced, removed or rotated ends its open calls. Tokens and rights are checked again in the commit. A pause
  no longer gets a tenant past its quotas.
- Pipelined requests, HTTP/2 frames, gNMI, counter writes, large groups, listings, unread answers and cached pipelines no longer
  fill or silence the leader, or kill a node. A large batch with an error is answered, also through `tasuki connect`.
- A write of 40 MB goes live, and changing a member often no longer wedges its deployment.
- No secret is sent where the kernel does not say who listens. A relay holds few packet-outs, a receipt few rejections, and a long
  write of registers ends with its token.
- Rows of a table with a wide action no longer fill a switch. Wide keys, long names, failed writes and many counters no longer
  fill or silence the leader.
- A change of tenants' VNIs no longer opens a live port to strangers, or to another tenant's `senders`.
- Beside a write that a switch cannot apply, a drain is `blocked` with the reason `writes`, and others' edits move to other
  switches.
- Flows that a drain has cut off, and that wait for room, no longer hold up their deployment's edits or other drains.
- New entries for a version that has yet to serve no longer get 503 while another deployment's repair uses its links.
- A restore amid a drain loads the copies on that drain's switches before routes cross them. **Cost:** such a drain takes one reprogramming longer.
- A change of the fabric that is blocked no longer holds up a rotation of secrets.
- What hosts send while their rack restarts, as in an upgrade, is excess only beyond 3 s of the port's demand. A busy link used to drop it.
- A drain's detour no longer keeps room that a waiting version has reserved. No edit is acknowledged that would leave only copies behind a drained switch.
  **Cost:** such a drain may be `blocked`, and such an edit refused.
- Such a write no longer holds up its deployment's repairs, or the drain of a switch that only forwards its packets.
- Packets that a rack had reported as buffered are counted after its crash, even if a slow step kept the planner from seeing that report.
- An orchestrator that hangs for 60 s ends, and is restarted. Errors and graphs cannot steer a terminal.

What that cost:

- Without TLS or `--state`, a tenant who is another user of the machine must give `--api-user`, unless root runs the cluster.
- A state folder that belongs to another user is refused. With `--store etcd`, a rotation restarts etcd's members in turn.
- One group may take 1 MiB of a switch, and a deployment's groups 64 MiB. One write may change 256 MiB.
- After a burst of 64 MiB, a tenant's writes are slowed to 8 MiB a second.
- In P4Runtime, an update may have 2 MiB, a stream's message 128 KiB and a call's metadata 8 KiB. A request must arrive within
  60 s. A batch may set 262,144 cells of counters, and counters that no table uses may have 65,536 set.
- An HTTP request may have 128 headers. A long answer keeps one of its tenant's eight turns until it has been read.
- A batch of 50,000 inserts took about 2.5 s, against 1.4 to 2.1 s in 0.3.0, in two noisy runs of each.
- A controller that has not read its stream for 2 s may lose packet-outs when the leader changes.
- A write's rows may have 8,388,608 words of keys, and count with their padding towards its size and its tenant's rate. The names
  of a program's actions and parameters may take 32 MiB, counted for each table.
- A change of tenants that would leave a tenant's port under other `senders` than its own gets 412.
- A version that fits a tenant's quota only once its other rollouts have ended gets 503 until then.

Formats: `blueprint.json` has a `store_authority`. Feeds to switches go in pieces, and an answer may say `has_failed`. A receipt has `packed_codes`.

## Stops, restores, upgrades and commands

- A leader is ready after a restore although a switch is powered off.
- Two signals within 0.5 s make one planned stop, so a Ctrl-C through a wrapper no longer loses registers. A start just after a kill waits for the old processes to end.
- A planned stop waits for a link's queue, and calls no register saved while packets can still run on it. **Cost:** it takes as long as that queue. **Protocol:** a page of cells has `may_change`.
- A change of the fabric waits until its added nodes really run, which takes 0.5 s longer. Two machines on one host give them different ports.
- On one machine, the restore of a lost store keeps a changed fabric under every orchestrator.
- The packets that a rack let in are counted, even if it crashes during a restore.
- A backup keeps its registers and packet counts if the store that it replaces is an older one. A restore books the counts of a program that it loses. A move to a new
  cluster file can be cut short and repeated.
- A controller that is silent while a lost store is restored no longer freezes the leader. The epoch then leaps to the time of day in seconds.
- An orchestrator with a full temporary folder starts its solvers, each about a second more slowly.
- A restore that moves a store to a new cluster file takes that file's fabric, homes and machines.
- A stopped cluster's backup no longer brings back cells that have changed since, and `register_losses` goes on through a restore. **Cost:** a restore into a new store
  always reports a loss.
- A leader notices that SQLite's file has been deleted or replaced, and follows a restore of it. It used to go on acknowledging into the lost file.
- A repeated `delete`, `undrain`, `drain`, `pause`, `resume`, `fabric apply`, `cluster stop` or `start`, or change of a tenant takes effect once. Each takes an `Idempotency-Key`, which is stored. `trace --send` is no longer repeated when its outcome is unknown.
- After a planned stop or a restore, a deployment comes back with the version that served, and with the flows that have a path. A pause holds that version, and its VNIs stay taken. A deployment's status has the new field `serving`, and `--wait` waits for it.
- What a rack keeps for a port that has yet to open is counted as `no_path` if a planned stop or an upgrade ends its process. **Cost:** a stop takes a second more while such a port exists. **Format:** reports and stored tallies have the new field `strays`.
- A restore that is cut short no longer keeps every orchestrator from leading. A restore is checked against a change of the fabric that is under way. On one machine, a stopped cluster on etcd can be restored, verified and backed up.
- An upgrade ends a switch only once its cells are confirmed elsewhere. A planned stop waits for an orchestrator that is restarting, and outlasts a rotation. If every orchestrator is kept down, `tasuki up` **exits with 1**.
- `tasuki node start` and `stop` wait while an upgrade begins. A silent store member or orchestrator shows as down within 3 s.
- An upgrade restarts no rack that still holds packets. **Cost:** a deployment's racks restart one at a time, and not four at once.
- `apply --force` heals a damaged split or bank.
- The state folder stays held while an upgrade begins, so a backup or a second `tasuki up` just then harms nothing.
- A restore counts the packets that it loses, and no longer gives a register with one copy the cells that it had at the backup. **Format:** a stored deployment has the new field `has_unclosed_routes`.
- A signal or a death while a stopped cluster starts again loses no register, and a stop just then holds. `tasuki up` waits 30 s at most for an orchestrator once another leads. **Cost:** with no leader, the first Ctrl-C in such a start takes 15 s.
- An upgrade is rehearsed in the supervisor's own environment, and refused if it fails there. **Cost:** it begins a few seconds later.
- The store of a cluster that crashed in a rotation can be verified, backed up and restored before the next start.
- On several machines, a stopped cluster can be restored, verified and backed up without starting it: the new `tasuki store serve` runs a machine's store members alone. With no quorum those commands now wait 10 s.
- A stopped cluster whose fabric was changed starts although its supervisor's port is taken.
- A changed bit in one etcd member's database loses no write and stops no leader. That member is found out, and starts afresh. **Cost:** every read goes to two members, so an orchestrator must reach two. Supervisors read the store in the background, at 2 MB/s.
- Such damage no longer wins by spreading to a member that was away. Members are judged by checksums, and not by their number. **Format:** in etcd, each key has a checksum beside it, which supervisors add to older keys. **Cost:** twice the keys, 60 and not 100 of ours to a transaction, and a member that lags by 1,000 entries reads its leader's keys before it starts.
- `store backup` does not replace a backup with changes that the store has not been through, as after it was lost, rolled back or restored to an earlier day. **Format:** the ledger has a `lineage`, and a backup its `last_commit`. **Cost:** each new leader makes one more commit. After the upgrade, a backup of 0.3.0 is not replaced: move it away, or give another file. On several machines, a restore into a lost store records the fabric, so that a replaced machine learns it.
- A tenant that is added again inherits no receipt of a write. `trace` colours a meter on another machine by that machine's clock. **Protocol:** a register's page comes with `now_us`.
- A stop or a restore keeps the room of a way round a drained switch that also avoids another. **Cost:** it stays reserved until that maintenance ends.
- They also keep the room of a way round a dead switch, until the deployment has routes again. **Format:** a stored deployment has the new field `load_at_stop`.
- A restore leaves a drained switch drained, and grants no drain that takes a deployment's last copy.
- What is sent between a planned stop or a restore and a deployment's new routes is kept for 20 s, and then counted as its own `no_path`.
- A second cluster on an etcd of your own is refused. It used to take the first over, and empty its registers. **Format:** the head has `cluster`. **Cost:** to move such a store to a new folder takes a backup and a restore.
- After a lost store, a restore outranks the running controllers, so the cluster no longer stays frozen. A restore no longer ends a change of model early.
- `store backup`, `verify` and `restore` outlast a slow store. **Cost:** on one that is down they fail 10 s later.
- A paused version that is to take its predecessor's room no longer gets a change of model refused.
- A leader that can start no solver, as on a full disk, is relieved by one that can.
- A leader whose machine is cut off answers 503 after about 4 s, and no longer after 16 s. **Cost:** while an orchestrator's machine is down, a store that stalls for 3.5 s ends the term. A follower whose store takes 2 s answers 503.
- An etcd member whose database has lost its unused end can send snapshots again.
- Commits that a damaged SQLite log has lost are noticed, and the cluster waits for the operator. **Format:** the table `changes`, and `store.db-mark`. **Cost:** a page more in each commit, and a second sync.
- A planned stop says so if it lacks a silent rack's counts. A deleted deployment is restored with the packet counts of its backup.
- The cluster starts with one damaged etcd disk of three, and that member then starts afresh. A member that crashes for another reason is waited for if its log is the longest.
- A machine whose folder is from before one or more rotations rejoins with the present cluster file.
- **New limits:** tenants' versions and written entries get 429 once the store is half full, and the operator's at three quarters. One tenant's versions may take an eighth. An etcd that has reached its quota is defragmented, and takes writes again.
- **Protocol 2.** This version cannot run beside 0.3.0. `tasuki upgrade` from there is refused, and says what to do instead: a planned stop, and a start of this version on the same folders.
- YAML is read with the values of YAML 1.2, so `52:54:00:12:34:56` stays an address. **Format:** `yes`, `no`, `on`, `off` and numbers with a leading 0 are now text.
- `plan` and `rollout diff` show changed default actions, branches, order of rules, value sets, CRCs, and presets beside `keep_entries`. `plan` works beside an empty group, and checks `most_deployments`. `trace` follows the copy that is delivered.
- `tasuki upgrade` loses no packet at a rack that restarts: its sockets pass to the next process. **Cost:** a rack's only switch now blocks the upgrade, with exit code 3, until the operator allows drops.

## Failures and partitions

- A leader that has lost only the store gives its requests up once another leads. A successor answers about 1 s sooner if a controller was cut off or paused with the leader.
- Several repairs in a row no longer keep the owner of a recirculating program's registers busy for 20 s and more.
- A switch that is being drained keeps the packets that wait for a cut which has healed. If the control plane still misses that part, the drain takes up to 20 s longer.
- A full machine finds a cut in 1.8 s and not in 11, and counts that wait for that say that they are stale.
- A node that has merely restarted is no dead end. **Protocol:** `has_restarted` in `Unbind`.
- A rack's backlog keeps its order when a link dies or returns under it, and a woken switch reads nothing from a session that has ended.
- A hop that returns waits for a queue on its backup, for up to 15 s. A leaf keeps the queue of a lost rack that has no other. **Protocol:** `is_queued` in `Flushed`, and
  `single_homed` in a node's cabling.
- A node is dead only on its supervisor's word. Edits go live beside a dead rack, and not while a silent one cannot learn its port or may
  give its VNI to the last user. No write is answered, and no switch or link is drained, while a rack that is cut off may still use the old routes.
- A dead link stays out until its ends reach each other. Copies move off a switch that has lost its links. Silent nodes are probed, with or
  without traffic. A node goes to a controller that can reach it, and the lead to an orchestrator that can reach one.
- Counts that were shown never fall. A crashed copier hides no losses, and a dead idle rack adds few. `tenant_mtu_bytes` is one that passes.
- Buffered packets wait at their rack where they can, and a port's new packets wait for them, up to 2 s. They wait for a silent switch however long that takes, and
  for a rebuilt copy. A rack keeps the packets of a port that it has yet to hear of.
- A node whose stream to its controller is dead is shown as down, even if datagrams still reach it.
- A new leader marks the counts of a node that it has never heard as stale at once, and rows of `GET /v1/drops` have `stale_counts_s` too. **Cost:** for 3.5 s,
  counts may be marked that are not yet 5 s old.
- Old counts are no longer shown as current. A status has `stale_counts_s`, and so have the metrics. **Cost:** with no controller, `GET /v1/drops` stays at 503,
  and so does `GET /v1/deployments` unless it has `allow_stale=true`.
- A machine that loses all its links is routed round in under 5 s, not 13. Packets are not swept once a cut has healed, though the controllers are
  not yet back. **Cost:** more probes while links are broken or packets wait, and a dial that no kernel answers fails after 0.9 s.
- A switch that returns with no way on is sent no buffered packets, and nor is a last segment that reaches only its own rack. **Cost:** that rack's
  packets to itself then wait too: for a few seconds if no other leaf has a way out or the segment has a copy elsewhere and no registers, and otherwise until a leader comes.
  **Cost:** where that other copy takes over, later packets pass the few that are stuck on the leaf.
- A rack that returns from a partition takes back the `switch_failure` that was only feared. Nodes show as down in 2 s also beside a silent store member.
- A new deployment is not given packets that were sent on its VNI before it existed. A rack forgets the VNI's last user after 2 s without a packet.
- A paused rack no longer loses a live port's packets to a deleted deployment that had its VNI. **Cost:** such an edit is not live until the rack answers.
- A stall of the old routes reorders no flow in a flip. **Cost:** a port's deliveries wait for them for up to 2 s, not 150 ms, and then come in a burst.
- Nor does a switch that is fenced in a flip, and packets that waited on a switch are not passed on a faster route. **Cost:** they take route entries of their own,
  and with no leader they hold their ports' deliveries for up to 4 s in a flip. Protocol: `Stuck` between nodes, `rank` in `Run` and `Deliver`, and `to_port` in an entry.
- Such packets also meet their register before later ones, in a flip and behind a link that is taken for dead and heals. **Cost:** after those failures a deployment with
  registers stands still for up to 2 s, even if the link never heals, and its repair takes more route entries.
- `stale_counts_s` is no longer too low after a change of leader. A port is not live while a silent rack remembers its VNI's last user. **Cost:** that edit waits for
  the rack. Stored: `heard_s`, `silent_since_s` and `former_users` in a tally. Protocol: `former_users` in a report.
- `GET /v1/drops` marks drops with no owner as stale too, and has a row of 0 packets for stale counts with no drop yet.
- A rack's counts are dated by its last report. A stop and start no longer reorders what was sent as a port closed.
- A paused version gives its room to the one that serves, if that has lost every copy of a segment. **Cost:** once resumed, it may wait for the failed switch.
- A rack that restarts waits until its last counts have been read, for up to 2 s. Protocol: `tasuki/leaving` on its stream.
- Ports wait while a switch's packets lack only a link in hold-down. **Cost:** about 0.5 s, for all of the deployment's flows. Stored: `Wait.holds_ports`. Protocol: `awaited_resumes`.
- The first `no_path` at a cut is counted up to 1 s sooner. Protocol: a sweep with a negative number only finds packets.
- A clone whose stash was overrun or lost is counted as `clone_lost`, a new reason, and not as `program`.
- A rack that has crashed knows its ports and their senders before it hears from a leader. So it keeps the packets of a tenant with `senders`, and what it cannot read is in the tenant's drops.
- Old rows are kept while a switch buffers packets, so that those are not dropped as `too_late`.
- Counts from before a pause of the leader or the store are not shown as current. A leave to drop that is withdrawn during a stop takes its switches back.
- Flows that waited for a silent switch return with it, although their register's last holder has died meanwhile.
- A backup, or a hop that returns, no longer takes later packets to a register ahead of those that are stuck on a switch. **Cost:** packets with a register ahead are dropped, as `switch_failure`, if they are on a switch
  when it loses their source. They used to arrive late. A hop that returns is used a round trip later, or 1.5 s later if the backup is stuck. **Protocol:** `Flush`, `Flushed` and `Overtaken`; `ordered_groups` in routes.
- A rack that was cut off with its switches no longer loses what it sends between the healing and the leader's return. **Cost:** its packets to itself wait meanwhile too, for 4 s at most. **Protocol:** `DeadEnd`.
- Packets that a woken switch loses with its old routes count as `switch_failure`, not `no_path`.
- A backup waits for the packets that its failed hop had sent on towards a register, and a switch no longer drops its queue when it loses a source. **Cost:** such flows take a backup a round trip later after a crash,
  about 0.9 s later after a pause or a cut, and 1.5 s later if a switch beyond has failed too. **Protocol:** `Bypass`, `via` in `Flush` and `Flushed`, and `hops_beyond` in routes.
- Packets that a rack has reported keeping for an unopened port are counted if it crashes.
- A rack that restarts with no leader keeps 128 MB of its packets, as any node buffers. It was 16 MB. **Cost:** that memory.
- An owner that wakes in a flip runs no packet ahead of those that a standby could not run. **Cost:** its flows can return up to 1.5 s later.
- Packets that waited for a receipt no longer meet a later register after those of a backup. **Cost:** they are dropped, as `switch_failure`, if they get stuck.
- A woken rack sends its backlog in order, whatever new routes come meanwhile. **Cost:** after a flip, a port waits until its old queue has gone, if it has a register ahead or its other leaf is down.
- Counts that lack the drops of long-buffered packets, or a returned node's unstored reports, are not shown as fresh. **Cost:** during a slow repair, reads of counts wait up to 4 s.
- `entered` is raised to what has come out, if a rack has died with its last counts. A rack that is silent through a restore no longer hides the packets that this loses.
- Costs: writes get 503 while a rack is cut off with a copy of the *first* segment, where before it took all segments. A machine without power
  is never known to be dead. Counts are shown up to 1 s later, and `unknown_vni` 2 s later. Idle racks with ports report every 2 s.
  An endpoint may keep 16 MB of packets on unknown VNIs.
- Protocol: `Ping`, `Pong`, `Refuse`, `Doubt` and `Resumed` between nodes; `Offer` and `Reached` between leader and controller; `probes` and `ports` in a config; `resumers` in routes;
  `probed` in a report; `GONE` from a process probe. Stored: `Node.probes`, `Generation.restarted`, and `needs_relief` in the head.

## Edits and drains

- No move raises the bytes that a version adds. A drain or a change of the fabric that would need that is blocked.
- The end of a leave to drop recalls no switch that had been claimed without it. A stored maintenance has `claimed_before`.
- A drain with no leave to drop is not granted behind one that has. A drain's dry run rehearses its moves.
- A drain ends when it is asked for again, after a worker's death, beside a tenant who keeps editing, and behind an edit that cannot flip.
  The version that serves is moved or rebuilt ahead of such an edit, and the tenant's next edit waits for that move.
  A drain that waits for a rollout shows `blocked` after 30 s, or once that rollout needs a dead node. Nor does it wait more than 30 s for a move to be placed,
  or somewhat longer if it is of many switches. One that waits for a rack out of reach says so.
- A deployment that cannot move is also split for smaller switches if its present split was made for larger ones.
  That is tried again whenever a switch comes back or a deployment goes, and some time after an edit. If only its bytes stand in the way, its warnings say so.
- An edit of entries no longer waits 30 s for a spare copy that a failure keeps from being loaded. It runs on the copies that are left, as its predecessor did.
- **A request that is not decided within 120 s is answered with 503, and is never applied.** A hung worker is killed after 10 s.
  The repeat of an edit that is still being decided gets its answer, and does not wait in line again.
- Setting the clock back stops nothing. Events are then dated ahead of the time of day, until it has caught up or the leader changes.
- Route entries are reserved for every release and on racks too, within a node's 32,767 tags, and a dead rack leaks none.
- The routes that a rehearsal finds are stored, and the planner falls back on them, so only a failure can leave an acknowledged edit waiting.
  The store has two more tables, `steps` and `resting`, and placements keep the paths of register writes and further passes.
  An edit that replaces copies in turns may wait for an earlier rollout, and a flip waits up to 30 s for a switch that is slow to drain.
- A flip that only others' reprogramming obstructs goes ahead of the next wave, for 30 s at most, and is not placed again meanwhile.
- Failures that never end no longer hold up all edits and drains. Those get a step between repairs every 5 s.
- Detours are rehearsed with their route entries, and those that last are charged for two generations.
- Room that is being made for a version is held for it. Once another deployment has moved for it, it is not refused.
- A link is drained or retired only if every acknowledged version can still go live. The request waits up to 30 s for a rollout that needs the link, and is refused for a paused one.
- A change of a switch's model is refused if that switch could never be drained. It used to be accepted, and to stay blocked.
- A request whose worker is replaced, by a link's drain or a change of the fabric, gets 503 and not a bare 500.
- Spare copies whose switches cannot be drained are placed elsewhere even if the version has to keep its other copies on those switches.
- The dry run of a drain of both switches and links foretells the switches without those links.
- An edit that is sent again after its time ran out goes on from where it was. **Cost:** its builds stay in the leader's memory for 120 s.
- A placement that has twice lost its room to others goes first the next time. **Cost:** another edit may wait up to 2 s for it.
- A repair's bypasses no longer take the route entries that the next generation needs. **Cost:** fewer backups, where switches are short of entries.
- The queue that a lasting overload builds for a link is worked off to 5 s. It used to stand at its peak, and every drain there waited for it.
  **Cost:** meanwhile the overloading port is held to about half of the link's rate, with its other flows. The link stays full.
- A change of a switch's model is not refused for a maintenance beside that switch. It waits for that to end.
- A drain and a change of the fabric that is starting, or being tried, no longer both count on the other's links. The later one is blocked or refused.
- A stored step of the schedule has the detours of all who leave its switch.
- An empty switch is not reprogrammed, or granted for maintenance, if a failure that the leader has just heard of makes traffic need it.
- A drain that is slow to fail no longer takes all the planner's time. **Cost:** it is tried again after four times its step, and the step after one of 1 s claims no switch.
- A harmless detour is kept until the routes before it have closed, for up to 15 s, so that fewer queue up. **Cost:** it may lack a backup for as long.
- Two cores are kept from the placers, and no more placements are begun than there are placers. **Cost:** on three cores or fewer, placements take turns.
- A drain that is 30 s old stands back for repairs for 1 s at a time, and not 5 s, so that changes of leader cannot keep it waiting.
- An edit that has waited in vain for a switch that had just failed gets 503, as was promised, and not 409.

## Load

- Packets within demand wait for a link's credit, where they were dropped as `link_overload` after a stall, during a hand-over of large
  registers, or beside another tenant's large flow or register writes. Each deployment has its own queue, and gets its reservation first.
- A slow program, or its dropped copies, no longer starves the other tenants of its switch. What it cannot catch up on in 30 s of the switch's time
  is dropped, however many such programs there are. Junk on an unused VNI limits no tenant.
- An endpoint no longer kills itself when a leaf stops with many packets waiting, and no longer calls demand excess after running late.
  Excess keeps its mark on a backup and in a buffer.
- A sender that a tenant has forbidden no longer fills that tenant's socket, and one deployment's flood no longer takes all of a node's
  buffer. Copies within `fan_out` are not marked as excess when a late switch catches up.
- Several slow programs on one switch take turns, so together they keep its links waiting no longer than one does.
- A packet that its program makes too large is answered with ICMP. **Cost:** a switch hashes each frame that is within that growth of the MTU
  twice, and keeps 8,192 pairs of hashes for a segment. It also listens for UDP at its links' port, but for a machine's first switch, to which the supervisor
  passes reports on. Routes have `segment_hosts`.
- So is one that was buffered first, or whose rack is restarted by an upgrade meanwhile. **Cost:** a last segment hashes the frames that it makes longer than the MTU.
- Traffic within its demand is not shed for a queue that a stall or a register's snapshot has left, while that is being worked off, nor for one under 2 s deep.
  **Cost:** a real overload is shed later. At twice a switch's capacity, its queue peaked at 7 s and not 5.
- Links keep room for headers that a program adds to every packet.
- A new version, or a drain's new copy, with a demand of 10,000 packets a second or more takes traffic only once its switches have its machine code, or have
  been at it for 20 s. Such an edit is that much slower, most often by under a second. Compilers now run at the priority of a switch's loader.
- **Costs.** A link may have 256 MB waiting (was 128), a node's holds 320 MB (was 256), its buffer 160 MB (was 128), and a port of a program that adds headers 12 MB of
  recent frames. A tenant that overloads a link sees seconds of delay before it is limited. Copies that egress drops now count towards
  `fan_out`. A tunnel whose demand only fitted without its headers is refused. Every run of a segment is timed,
  which takes 35 ns a packet in batches of 50, and 180 ns where two segments' packets alternate.
- **Formats.** Notices of overload have a severity, and also report grown packets. A node's routes have `reserved_mbps`, `growth_bytes`, `awaits_machine_code` and a third number in `allowances`,
  and a stored chain `growth_bytes`. A version that was split before this release has neither ICMP for growth nor room for it, until it is split again.

## The promise check

- [docs/promise-list.md](../../benchmarks/promises/promise-list.md) lists every promise, with the check that records it.
- `benchmarks.promises` now records undos, P4Runtime, reads of registers and counters, full frames, planned stops, a restore, a loss of power and faults
  that last. With `--machines` it makes real cuts between network namespaces. It no longer excuses an upgrade's losses, and cannot judge older records.
- It checks the order of every flow, pauses, drops' reasons and the form of errors, and records meters, passes, packet-ins, digests, and a
  controller's registers and pipelines. No pause or cut excuses a register's slip any more, nor late counts that do not say that they are stale.
