# The journal

Why Tasuki is as it is. [docs/](../docs) says what is true now, and [results.md](../docs/reference/results.md) has the latest figures.

## Start here

These twenty decisions matter most. Read in this order, they explain the system.

| | decision | the question that it settles |
|---|---|---|
| 1 | [A frame that stays as it arrived](decisions/a-frame-that-stays-as-it-arrived.md) | How can a segment go on from the last one without being told which headers the packet has? |
| 2 | [Any value in any room](decisions/any-value-in-any-room.md) | How do values cross a cut in bits that the packet no longer needs? |
| 3 | [Searching for splits](decisions/searching-for-splits.md) | Which of five designs finds the cheapest cuts in a few seconds? |
| 4 | [Starting an edit from the last split](decisions/edits-from-the-last-split.md) | How does an edit change few segments, without its bytes creeping up? |
| 5 | [Choosing hosts](decisions/choosing-hosts.md) | Which switches get the segments, on any graph? |
| 6 | [A backbone and a pool](decisions/a-backbone-and-a-pool.md) | How do some switches stay free to be reprogrammed at once? |
| 7 | [One mechanism for every change](decisions/one-mechanism-for-every-change.md) | How do edits, drains and repairs all avoid losing or mixing a packet? |
| 8 | [One state machine for the leader](decisions/one-reconciler.md) | Where are decisions made, so that a simulator can run the real ones? |
| 9 | [Acknowledging only what can finish](decisions/rehearsing-a-rollout.md) | How does the leader know that an edit will not wait for ever? |
| 10 | [One set of rules for what planned work may take](decisions/one-set-of-rules-for-backups.md) | How do edits and drains leave every deployment its backups? |
| 11 | [One revision for each packet](decisions/one-revision-for-each-packet.md) | How does a packet meet the same table entries on every switch? |
| 12 | [Terms and an arbiter](decisions/terms-and-an-arbiter.md) | Which copy of a register goes on after a partition? |
| 13 | [Two members have each shown write](decisions/two-members-have-each-shown-write.md) | When may a packet that wrote to a register leave? |
| 14 | [Marks](decisions/marks.md) | How does a register meet each flow in order, with no clock and no added byte? |
| 15 | [A lease at the ingress](decisions/a-lease-at-the-ingress.md) | What stops a rack from sending into a failure that it has not heard of? |
| 16 | [Slow or dead](decisions/slow-or-dead.md) | How is a frozen switch told from one that waits for a core? |
| 17 | [Election and fencing from one key](decisions/one-chain-of-writes.md) | Why can a deposed leader write nothing? |
| 18 | [A store member with an old disk](decisions/a-store-member-with-an-old-disk.md) | How is etcd kept from losing an acknowledged write? |
| 19 | [Taking Python off the packet's path](decisions/datapath.md) | What must be native to carry millions of packets a second? |
| 20 | [Owners of deployments](decisions/owners-of-deployments.md) | Why is the leader still one thread? Dividing it was built, measured and not kept. |

## What is here

| folder | one file for |
|---|---|
| [decisions](#decisions) | each key decision: the problem, the options with their numbers, the wrong guesses, and the choice. It names the commits of the designs that lost, where they were built. |
| [runs](#runs) | each set of measurements or checks, with its seeds and commits. |
| [bugs](#bugs) | each bug, by area: how it showed, its cause, the fix, the test and the cost. |

[words.md](words.md) defines the words of the code that the [glossary](../docs/reference/glossary.md) leaves out.

Most figures here were taken while the machine was shared, and rank options rather than measure the system. Older entries keep the words and file names of their day:
*parking* a packet is now buffering it, and *tidying* is garbage collection. **The first version** that did the main job is commit `b85342e`.
`check_live.py` and `check_plan.py` are outside checks, of a running cluster and of a plan. They share no code with Tasuki, and are not in this repository.

## Decisions

One that is *superseded*, wholly or in part, says at its top by what.

### Programs and splits

- [A model that is smaller than BMv2's JSON](decisions/program-model.md)
- [Holding the interpreter against simple_switch](decisions/agreeing-with-simple-switch.md), *superseded in part*
- [A frame that stays as it arrived](decisions/a-frame-that-stays-as-it-arrived.md)
- [Searching for splits](decisions/searching-for-splits.md)
- [Cutting by flows](decisions/cutting-by-flows.md)
- [Carrying less than whole fields](decisions/carrying-less.md)
- [Any value in any room](decisions/any-value-in-any-room.md)
- [The plain split, and a search that cannot get worse](decisions/the-plain-split.md)
- [Committing edits, cut by cut](decisions/committing-edits.md)
- [Packing stages, and proving optima](decisions/packing-stages.md)
- [Starting an edit from the last split](decisions/edits-from-the-last-split.md)
- [Compiling an edit](decisions/compiling-an-edit.md)
- [Trying an edit's segments side by side](decisions/trials-side-by-side.md)
- [A head start for an edit](decisions/a-head-start-for-an-edit.md)
- [Drafts](decisions/drafts.md)
- [The slowest edit](decisions/the-slowest-edit.md)
- [Fitting freeRtr](decisions/fitting-freertr.md)
- [A second generator, as a guard against overfitting](decisions/a-second-generator.md)
- [Families of programs](decisions/families-of-programs.md)
- [Copies and passes](decisions/copies-and-passes.md)
- [Meters as registers](decisions/meters-as-registers.md)
- [Digests, idle time-outs, direct meters and queues](decisions/externs-on-demand.md), *superseded in part*
- [What p4c's JSON leaves out](decisions/the-language-over-the-stock-switch.md)

### Placement

- [Choosing hosts](decisions/choosing-hosts.md), *superseded in part*
- [Making room, and fabrics where everything is known to fit](decisions/making-room.md)
- [Spare copies in place of pins](decisions/spare-copies-for-pins.md)
- [No program is blamed for a failure](decisions/no-program-is-blamed-for-a-failure.md)
- [Carving segments for the scraps of a full fabric](decisions/carving-to-the-scraps.md)
- [Draining and editing a fabric that is 80% full](decisions/draining-a-full-fabric.md)
- [Edits in place, and residents laid out again](decisions/edits-in-place.md)
- [Fewer waves on a full fabric](decisions/fewer-waves.md)
- [A drain of a full fabric goes ahead of its spares](decisions/drains-ahead-of-spares.md), *superseded*
- [One set of rules for what planned work may take](decisions/one-set-of-rules-for-backups.md)
- [Drains and edits while leaders keep changing](decisions/drains-and-edits-across-leaders.md)
- [Every wait has a deadline](decisions/every-wait-has-a-deadline.md)
- [Limits that no design can avoid](decisions/what-no-design-can-avoid.md)
- [A stalled rollout gives way](decisions/a-stalled-rollout-gives-way.md)
- [Three waits that had no end](decisions/waits-that-had-no-end.md)
- [Backups that survive any one failure, on few switches](decisions/backup-routes.md), *superseded in part*
- [Routes of many ports](decisions/routes-of-many-ports.md)
- [What creeps over a day of edits](decisions/what-creeps.md)
- [A whole workload by the deadline](decisions/a-plan-by-the-deadline.md)
- [Outlasting a machine](decisions/outlasting-a-machine.md)

### Rollout

- [One mechanism for every change: generations that close in-band](decisions/one-mechanism-for-every-change.md), *superseded in part*
- [One state machine for the leader](decisions/one-reconciler.md)
- [Acknowledging only what can finish](decisions/rehearsing-a-rollout.md)
- [How the planner orders a rollout](decisions/planning-rollouts.md)
- [One round trip for each step of a rollout](decisions/one-write-for-each-step.md)
- [Keeping a flow in order across a flip](decisions/order-across-a-flip.md), *superseded in part*
- [What a pause holds back](decisions/pausing-a-rollout.md)
- [One revision for each packet](decisions/one-revision-for-each-packet.md), *superseded in part*
- [An edit in two seconds](decisions/an-edit-in-two-seconds.md)
- [An edit inside the outage](decisions/an-edit-inside-the-outage.md)
- [A backbone, and a pool of uncrossed switches](decisions/a-backbone-and-a-pool.md)
- [A leader that only decides](decisions/a-leader-that-only-decides.md)
- [What is left of the walks over everything](decisions/walks-over-everything.md)
- [One planner among 600 tenants](decisions/one-planner-among-600-tenants.md)
- [The leader among 600 unequal tenants](decisions/the-leader-among-unequal-tenants.md)
- [What leaves the leader's thread](decisions/what-leaves-the-leaders-thread.md)
- [Owners of deployments](decisions/owners-of-deployments.md), *built, and not kept*
- [A busy leader on tight links](decisions/busy-and-tight.md)
- [Routes leave a drain's switches while its copies move](decisions/a-drain-is-one-plan.md)
- [Pacing a drain under load](decisions/pacing-drains.md)
- [Repairs beside edits](decisions/repairs-beside-edits.md)
- [Stripes for placers](decisions/stripes-for-placers.md), which were not kept
- [Who rides out an outage, and when the switch returns](decisions/who-rides-out-an-outage.md), *superseded*
- [Riding out an outage on the backups](decisions/riding-out-an-outage.md), *superseded*
- [Every final answer binds its idempotency key](decisions/refusals-bind-their-keys.md)
- [Written rows are whatever the entries differ by from the last file](decisions/writes-are-a-difference-from-the-file.md), *superseded*
- [Recording only the writes that a difference cannot show](decisions/recording-what-a-difference-cannot-show.md), *superseded*
- [A write is recorded](decisions/recording-writes.md)
- [A row's count is named by its oldest key](decisions/counts-follow-their-rows.md)
- [A source row is known by its match](decisions/a-source-row-is-known-by-its-match.md)
- [State follows an edit by its types](decisions/state-follows-its-types.md)

### Registers

- [One history for each register: terms and an arbiter](decisions/terms-and-an-arbiter.md), *superseded in part*
- [Two members have each shown write](decisions/two-members-have-each-shown-write.md)
- [A recovery asks the holders of abandoned routes](decisions/learners-in-a-recovery.md), *superseded*
- [A holder goes on by the arbiter's vote, and does not wait for a leader](decisions/fail-over-with-and-without-a-leader.md)
- [Marks: order at a register, with no clock](decisions/marks.md)
- [Order at a port after a failure](decisions/order-after-a-failure.md)
- [Refusals that came too late, or never ended](decisions/refusals-that-come-late-or-never-end.md)
- [Order at a port that moves, or whose rack restarts](decisions/order-at-a-port.md)
- [Late packets: keep them from being overtaken across generations](decisions/late-packets.md)
- [Order by flow, and where order and no loss cannot both hold](decisions/order-by-flow.md)
- [Packets that are late beside one failure](decisions/late-beside-one-failure.md)
- [A standby that keeps only the cells](decisions/a-standby-that-keeps-only-the-cells.md)
- [A register's cells carry their shape and their presets](decisions/cells-carry-their-shape.md)
- [A version inherits from the one that serves](decisions/inheriting-from-what-serves.md)
- [A simulator and a model that can judge registers](decisions/a-judge-for-registers.md)
- [The store also stands in where both holders share a domain or a machine](decisions/the-store-behind-two-holders-in-one-domain.md)
- [One snapshot, and a log on each node](decisions/one-snapshot-and-a-log.md)
- [A witness for the register log](decisions/a-witness-for-the-register-log.md)
- [A lone holder's log is its follower](decisions/a-lone-holders-log-is-its-follower.md)
- [Receipts that wait for the disk](decisions/receipts-that-wait-for-the-disk.md), *superseded*
- [Gates that wait for the disk](decisions/gates-that-wait-for-the-disk.md)

### Failures

- [Parking packets at a dead end](decisions/parking-at-a-dead-end.md), *superseded in part*
- [A lease at the ingress](decisions/a-lease-at-the-ingress.md)
- [Taking back a switch that was only paused](decisions/taking-back-a-paused-switch.md), *superseded in part*
- [An endpoint that comes back](decisions/a-returning-endpoint.md)
- [Counting a crash's losses within 5 s](decisions/repairing-in-time.md)
- [A control plane that shares its cores with 1,600 nodes](decisions/a-starved-control-plane.md)
- [Counting at the dead links](decisions/counting-at-the-dead-links.md)
- [Counting losses when the witnesses die too](decisions/counting-what-nobody-saw.md)
- [Settling counts that come late, or never](decisions/settling-late-counts.md)
- [Showing what waits and what is unknown, instead of dropping and guessing](decisions/waiting-and-unknown-packets.md)
- [Relocating waiting packets off a draining switch](decisions/relocating-waiting-packets.md)
- [Counting each packet once, beside silent machines and crashed racks](decisions/counting-each-packet-once.md)
- [Was it still in flight?](decisions/was-it-still-in-flight.md)
- [Telling a slow neighbour from a dead one](decisions/slow-or-dead.md)
- [Noticing a silent node without spending the machine on it](decisions/probing-idle-nodes.md)
- [Election, fencing and timeouts from one key](decisions/one-chain-of-writes.md)
- [A store member that returns with an old or an empty disk](decisions/a-store-member-with-an-old-disk.md)
- [Who speaks for a store member that is moving](decisions/who-speaks-for-a-moving-member.md)
- [What a backup may give](decisions/what-a-backup-may-give.md)
- [What fills the store](decisions/what-fills-the-store.md)
- [A second copy of SQLite's log](decisions/a-second-copy-of-sqlites-log.md), *superseded*
- [A second SQLite database](decisions/a-second-sqlite-database.md)
- [The age of counts comes from the reports that they came from](decisions/the-age-of-counts.md)

### The emulator

- [Running segments fast](decisions/packet-engine.md)
- [Machine code for segments, and lookups in full tables](decisions/machine-code.md)
- [A machine has only as many loaders as its spare memory holds](decisions/loaders-share-the-memory.md), *superseded in part*
- [One loader for a machine](decisions/one-loader-for-a-machine.md)
- [Machine code for 16 packets at once, without LLVM](decisions/sixteen-lanes.md)
- [Indexes for up to a million rows, searched for 16 keys at once](decisions/indexes-for-many-lanes.md)
- [Bounding the work for one packet, and ending a switch that hangs](decisions/work-for-one-packet.md)
- [When a node wakes up](decisions/batching.md)
- [A node's turn is short, and its work follows what has changed](decisions/a-short-turn.md)
- [The batch interval follows the packet rate](decisions/batch-interval.md)
- [Shared rings, and runs of one tag](decisions/shared-rings.md)
- [A node's weight follows the time that it takes](decisions/weighing-nodes.md)
- [Taking Python off the packet's path](decisions/datapath.md)
- [Serving steady registers in the native thread](decisions/the-native-gate.md)
- [What a flip costs at line rate](decisions/flips-at-line-rate.md)
- [Reading trains, and still counting every datagram](decisions/trains.md)
- [A packet costs no more when the machine is behind](decisions/backlogs-stay-native.md)
- [The backlog of a slow way waits at its rack](decisions/a-window-for-each-lane.md)
- [Who loses when there is too much traffic](decisions/excess-and-overload.md)
- [Sharing a shortage of cores](decisions/sharing-a-shortage.md)
- [Loading a large bank while the switch forwards](decisions/loading-a-bank.md)
- [Rows in chunks, and batches in runs](decisions/rows-in-chunks.md)
- [Rows stay in the leader, and give way to edits](decisions/rows-stay-in-the-leader.md)
- [What a switch process weighs](decisions/memory-of-a-switch.md)
- [Nodes share their parent's pages again](decisions/sharing-pages-again.md)
- [Starting 1,600 processes](decisions/starting-1600-processes.md)
- [A source port for each flow](decisions/a-source-port-for-each-flow.md)

### What people touch

- [Tenants, and what fuzzing the API found](decisions/api-security.md)
- [Closing the doors to a machine's other users](decisions/other-users.md)
- [One tenant must not slow another](decisions/fair-shares.md)
- [A planned stop, and what a restore is](decisions/a-planned-stop.md), *superseded in part*
- [Cells left on disk](decisions/cells-left-on-disk.md), *superseded*
- [Registers through a restore](decisions/registers-through-a-restore.md), *superseded in part*
- [Changing the fabric while it carries traffic](decisions/changing-the-fabric.md)
- [A rolling upgrade](decisions/a-rolling-upgrade.md)
- [A quota on the history of writes](decisions/a-quota-on-history.md)
- [Whose a kept datagram is](decisions/whose-a-kept-datagram-is.md)
- [Living beside a silent machine](decisions/living-beside-a-silent-machine.md)
- [A machine that was given up, and returns](decisions/a-given-up-machine-returns.md)
- [A machine's going and coming as one event](decisions/a-machine-that-returns.md)
- [What shows that a neighbour is running](decisions/signs-that-a-neighbour-runs.md)
- [A price for each change of machine](decisions/changes-of-machine.md)
- [Adding and removing machines](decisions/adding-and-removing-machines.md)
- [Rotating secrets without an outage](decisions/rotating-secrets.md)
- [The store says which operator's tokens have ended](decisions/ended-tokens-are-stored.md)
- [A restore keeps tokens, numbers and the audit trail](decisions/what-a-restore-keeps.md)
- [Bringing a deployment back](decisions/bringing-a-deployment-back.md)
- [An etcd that hides its quota, or is far away](decisions/an-etcd-of-ones-own.md)
- [The page holds a session, and never a token](decisions/signing-in-to-the-page.md)
- [What a tenant and an operator need every day](decisions/what-a-tenant-needs-every-day.md)
- [A deployment as one P4Runtime switch](decisions/one-big-switch.md), *superseded in part*
- [The leader keeps running sums, and orders its routes](decisions/running-sums-and-route-orders.md)
- [The leader wakes only what waits](decisions/waking-only-what-waits.md)
- [What a poll costs the leader](decisions/api-polling.md)
- [How far `plan`, `drain --dry-run` and `trace` can be believed](decisions/dry-runs.md)
- [A trace that speaks of the source](decisions/tracing-the-source.md)
- [Showing a tenant the packets that were really dropped](decisions/samples-of-real-drops.md)
- [A live map of 1,200 switches](decisions/a-map-of-1200-switches.md)
- [One table of run states, and a stop with no timer for packets](decisions/one-table-of-run-states.md)
- [What of a node's counts and queues outlives it](decisions/what-outlives-a-node.md)
- [Counts outlive their process](decisions/counts-outlive-their-process.md)
- [Packet-ins and digests wait in one queue, with a cursor for each role](decisions/controller-queues.md)
- [Strings follow their fields](decisions/strings-follow-their-fields.md)
- [One function says whether a node may go, and its queues go to the store](decisions/letting-a-node-go.md)
- [One reader for the files that users bring](decisions/one-reader-for-users-files.md)
- [Deep expressions, repeated names and a lab's routers](decisions/unusual-programs-and-labs.md)
- [The page's rows are worded and searched by the server](decisions/rows-on-the-page.md)
- [An edit is tried on the unsplit source: tests, a replay and a guard](decisions/trying-an-edit.md)
- [What a guard may conclude](decisions/what-a-guard-may-conclude.md)
- [Send only what has changed, and only what is awaited](decisions/a-thin-southbound.md)
- [The reconciler works in time slices](decisions/the-reconciler-works-in-time-slices.md)
- [A pulse for a starved leader](decisions/a-pulse-for-a-starved-leader.md)
- [The cost of a generation](decisions/the-cost-of-a-generation.md)
- [Replace a leader sooner if its whole machine is silent](decisions/a-leader-whose-machine-is-silent.md)
- [A quick takeover](decisions/a-quick-takeover.md)
- [A row's shard follows from the table's rows, and a directory steers packets to it](decisions/shards.md)
- [Link a switch's segments into one program for a stock switch](decisions/linking-for-stock-switches.md)
- [Drive a stock switch as a cache of the packet loop](decisions/driving-stock-switches.md)
- [Auditing stock switches](decisions/auditing-stock-switches.md)
- [Keep a night's events through a maintenance, and fold repeats when they are read](decisions/a-nights-events.md)

### The code

- [The field's words, and a folder for each subject](decisions/the-fields-words.md)

## Runs

- [A family nobody had seen](runs/a-family-nobody-had-seen.md)
- [A review of the fault tests that 0.5.0 changed](runs/a-review-of-changed-fault-tests.md)
- [A second review of changed fault tests, of staged commits and of learners](runs/a-second-review-of-changed-fault-tests.md)
- [A third review of changed fault tests](runs/a-third-review-of-changed-fault-tests.md)
- [What durable state costs under load](runs/what-durable-state-costs-under-load.md)
- [A fourth review of changed tests, and of the arguments for limits](runs/a-fourth-review-of-changed-tests.md)
- [A fifth review of changed fault tests](runs/a-fifth-review-of-changed-tests.md)
- [A sixth review of changed tests, and of the arguments for open bugs](runs/a-sixth-review-of-changed-tests.md)
- [The loosened tests of 0.5.0](runs/the-loosened-tests-of-0.5.0.md)
- [Opening the state of earlier releases](runs/opening-the-state-of-earlier-releases.md)
- [A stricter promise check](runs/a-stricter-promise-check.md)
- [A wider promise check](runs/a-wider-promise-check.md)
- [Fabrics nobody had seen](runs/fabrics-nobody-had-seen.md)
- [Faults aimed at flips and hand-overs](runs/faults-aimed-at-flips.md)
- [Kestrel after the registers' protocol was replaced](runs/kestrel-after-the-new-register-protocol.md)
- [Kestrel under its real load](runs/line-rate.md)
- [Three million packets a second](runs/three-million-packets.md)
- [Where the time goes at three million packets a second](runs/where-the-time-goes-at-three-million.md)
- [Where the time goes among 600 tenants](runs/where-the-time-goes-among-600-tenants.md)
- [Killing each operation at every step](runs/killing-each-operation.md)
- [Measuring with real TCP](runs/measuring-with-real-tcp.md)
- [Tightening the checks that `waiting` had loosened](runs/tightening-the-checks-of-waiting.md)
- [No counts were shown for 14 s, and the machine was to blame](runs/a-check-on-a-suspended-machine.md)
- [The solvers and the compiler's passes, as earlier releases measured them](runs/solvers-and-passes-of-earlier-releases.md)
- [Results of 0.1.0 to 0.4.0](runs/results-of-0.1.0-to-0.4.0.md)
- [Results of 0.5.0](runs/results-of-0.5.0.md)
- [Results of 0.7.0](runs/results-of-0.7.0.md)
- [23,800 fresh seeds before 0.5.0, and a planned stop of 400 deployments](runs/fresh-seeds-before-0.5.0.md)
- [The promise check on 0.3.0 and 0.4.0](runs/promise-checks-of-0.3.0-and-0.4.0.md)
- [The promise check on 0.5.0](runs/the-promise-check-on-0.5.0.md)
- [Leases, windows and full fabrics, checked from outside](runs/leases-and-windows-from-outside.md)
- [Writes that were lost with a lone owner](runs/writes-lost-with-a-lone-owner.md)
- [What fresh seeds found in terms and marks](runs/what-fresh-seeds-found-in-terms.md)
- [What sixty thousand random splits found](runs/sixty-thousand-splits.md)
- [What the promise check found](runs/what-the-promise-check-found.md)
- [What the simulator found](runs/what-the-simulator-found.md)
- [Where an edit's time goes](runs/where-an-edits-time-goes.md)
- [The main job, with an edit's work inside the outage](runs/the-main-job-with-overlap.md)
- [The main job, with a backbone](runs/the-main-job-with-a-backbone.md)
- [The main job with drafts, a backbone and a lighter leader](runs/the-main-job-with-drafts.md)
- [A million rows](runs/a-million-rows.md)
- [Where the documents allowed less than was promised](runs/where-the-documents-allowed-less.md)
- [The documents, held against the product](runs/the-documents-against-the-product.md)
- [Machines that are given up, and lost](runs/machines-given-up-and-lost.md)
- [`kestrel` on eleven machines](runs/kestrel-on-eleven-machines.md)
- [`kestrel` on many machines, with native backlogs](runs/kestrel-on-many-machines-with-native-backlogs.md)
- [Breaking the register log](runs/breaking-the-register-log.md)
- [Full fabrics on a real cluster](runs/full-fabrics.md)
- [A tenant tries edits of types](runs/a-tenant-tries-edits-of-types.md)
- [A tenant's week and an operator's night, repeated](runs/a-week-and-a-night-repeated.md)
- [What the fixes cost the main job](runs/what-the-fixes-cost-the-main-job.md)
- [Fresh seeds after order at a port](runs/fresh-seeds-after-order-at-a-port.md)
- [Faults aimed at rides and rings](runs/faults-aimed-at-rides.md)
- [State and counts under stress](runs/state-and-counts-under-stress.md)
- [A short check on starved cores](runs/a-short-check-on-starved-cores.md)
- [Real programs on 0.7.0](runs/real-programs-on-0.7.0.md)
- [The promise check on 0.7.0](runs/the-promise-check-on-0.7.0.md)
- [Outside checks of 0.7.0](runs/outside-checks-of-0.7.0.md)
- [What the fixes after 0.7.0 cost at 3 million packets a second](runs/what-the-fixes-after-0.7.0-cost.md)
- [Three million packets a second beside stalled cores](runs/beside-stalled-cores.md)
- [Where the slowest edit waits](runs/where-the-slowest-edit-waits.md)
- [Where an edit waits on a full fabric](runs/where-an-edit-waits-on-a-full-fabric.md)
- [Where the time goes among 600 unequal tenants](runs/where-the-time-goes-among-600-unequal-tenants.md)
- [`giant` on one machine](runs/giant-on-one-machine.md)
- [A machine that is away for a while](runs/a-machine-that-is-away.md)

## Bugs

The fixes of [0.4.0](bugs/fixes-of-0.4.0.md) and of [0.7.0](bugs/fixes-of-0.7.0.md) are each on one page too, as are [three tests that failed now and then](bugs/three-tests-failed-now-and-then.md).

| area | about |
|---|---|
| [access](bugs/access) | Secrets, tokens and other users |
| [bringing-back](bugs/bringing-back) | `undelete`, and the restore of one deployment |
| [buffering](bugs/buffering) | Buffering, resuming, returning nodes, and finding cuts |
| [commands](bugs/commands) | Commands, the page, traces and tests |
| [compiler-and-placer](bugs/compiler-and-placer) | Splitting and placing |
| [controllers](bugs/controllers) | P4Runtime sessions across leaders and flips |
| [counts](bugs/counts) | Exact and fresh counts |
| [entries-and-cells](bugs/entries-and-cells) | Entries and cells across versions |
| [leader-stalls](bugs/leader-stalls) | A tenant or a worker stalls or fills the leader |
| [operations](bugs/operations) | Changes of the fabric, upgrades, rotations and the supervisor |
| [overload](bugs/overload) | Overload, the MTU, and a switch's own limits |
| [packet-order](bugs/packet-order) | The order of packets across failures |
| [planner](bugs/planner) | Drains, edits, pauses and moves against each other |
| [registers](bugs/registers) | Standbys, gates, hand-overs and keepers |
| [repeated-requests](bugs/repeated-requests) | Requests that are sent again |
| [stock-switches](bugs/stock-switches) | Driving unmodified BMv2 switches |
| [stop-and-restore](bugs/stop-and-restore) | Stops, backups and restores |
| [store](bugs/store) | Damage to the store, and elections |

### Open bugs

[known-issues.md](../docs/reference/known-issues.md) says what each means for a user.

- [A loss of power while a disk stalls undoes register writes](decisions/gates-that-wait-for-the-disk.md#the-argument-for-what-is-left)
- [Damage to both of SQLite's copies, or a disk that is set back, loses changes](decisions/a-second-sqlite-database.md#what-is-left)
- [A very late repeat that tells no age is made twice](bugs/repeated-requests/a-late-repeat-was-made-twice.md)
- [An enum's member that no code names is renumbered in silence](bugs/entries-and-cells/an-enum-renumbered-behind-a-const.md)
- [On stock switches a register can meet a flow out of order](bugs/stock-switches/a-register-can-meet-a-flow-out-of-order.md)
- [A guard can undo an edit whose traffic ends by itself](decisions/what-a-guard-may-conclude.md)
- [A stalled disk stops a register's switch](bugs/overload/a-stalled-disk-stopped-flows-with-a-backup.md)
- [Large edits take minutes on crowded stock switches](bugs/stock-switches/a-large-edit-stalled-other-tenants.md)
- [Planned work can still leave a deployment without a backup](decisions/one-set-of-rules-for-backups.md)
- [A silent rack of a wide deployment holds the leader for seconds](bugs/overload/a-wide-deployments-failure-stalled-the-leader.md)
- [Planned work can take a register's last arbiter](bugs/planner/a-drain-takes-the-last-arbiter.md)
- [A paused relay is awaited at each crossing](bugs/planner/a-paused-relay-is-awaited-at-each-crossing.md)
- [A slow step of the planner holds sweeps back](bugs/buffering/a-slow-step-holds-sweeps-back.md)
- [Packets on their way to a wait are resumed a flip too late](bugs/packet-order/packets-on-their-way-to-a-wait-are-resumed-late.md)
- [A full collection of garbage stops a large leader, and one that spins is replaced late](bugs/leader-stalls/a-busy-leader-was-deposed.md)
- [The loss of a machine takes the counts that nobody has read](bugs/counts/a-crash-loses-unread-counts.md)
- [A new string searches every row after each HTTP write](bugs/controllers/a-new-string-searches-the-whole-table.md)
- [A row behind a plain action profile is read as a one-shot group](bugs/controllers/a-profiles-row-is-read-as-a-one-shot-group.md)
- [A leaf with no uplinks can hold its rack's packets to itself](bugs/buffering/a-cut-off-leaf-holds-its-racks-own-packets.md)
- [Flows are dropped beside a switch that still has their segment](bugs/buffering/a-former-copy-is-not-used.md)
- [A rack whose switches wake with no leader carries nothing until there is one](bugs/buffering/a-rack-whose-switches-wake-waits-for-a-leader.md)
- [Failures that still cost packets or an edit](bugs/buffering/failures-that-still-cost-packets.md)
- [The healing of a cut still costs packets and time](bugs/buffering/real-cuts-still-cost-packets-and-time.md)
- [A running neighbour is fenced once its link has passed nothing for 7.2 s](bugs/buffering/a-running-neighbour-is-fenced-in-the-end.md)
- [Flows, edits and writes that wait for longer than they should](bugs/buffering/waits-that-have-tests.md)
- [Some programs that clone and recirculate are refused](bugs/compiler-and-placer/some-clones-of-later-passes-are-refused.md)
- [Some refusals are needless](bugs/compiler-and-placer/some-refusals-are-needless.md)
- [Some splits turn jumbo frames away](bugs/compiler-and-placer/some-splits-turn-jumbo-frames-away.md)
- [A rack that crashes sends no ICMP for the frames that it had let in](bugs/overload/a-crashed-rack-sends-no-icmp.md)
- [One tenant's deep link queue slows a drain, and another tenant's edit](bugs/overload/a-deep-link-queue-slows-drains-and-edits.md)
- [Demand was lost at full size, on a host that kept its cores waiting](bugs/overload/demand-was-lost-at-full-size.md)
- [Headers that only some packets gain have no room reserved](bugs/overload/some-added-headers-have-no-room.md)
- [A lost segment is not rebuilt in a stalled rollout's room](bugs/planner/a-stalled-rollout-keeps-a-rebuild-waiting.md)
- [Flows wait if the arbiter dies as a holder is cut off](bugs/planner/no-edit-went-live-beside-a-cut-off-holder.md)
- [A spare copy never loads on tight links](bugs/planner/a-spare-copy-never-loads-on-tight-links.md)
- [On too few cores, edits and drains of a full fabric take minutes](bugs/planner/too-few-cores-for-a-full-fabric.md)
- [A cut-off machine waits for a standby on another](bugs/registers/a-cut-off-machine-waits-for-its-standby.md)
- [Holders that must share a domain lose a second of writes with it](bugs/registers/one-crash-undid-writes-where-no-standby-had-room.md)
- [Packets with several passes are late after a failure](bugs/registers/packets-with-several-passes-are-late.md)
- [Missed promises that the documents had called limits](bugs/misses-that-were-called-limits.md)
- [Flows wait for an owner that only the leader can reach](bugs/registers/flows-wait-for-a-hidden-owner.md)
- [Others that have no test](bugs/seen-once.md)
