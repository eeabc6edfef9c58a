# The journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice.
Each names the commits that hold the designs which lost, where they were built. Most figures here were taken
while the machine was shared, and rank options rather than measure the system. For that, see
[docs/results.md](../docs/results.md), which also says what `check_live.py` is. Older entries keep the words and
file names of their day: *parking* a packet is now buffering it, and *tidying* is garbage collection.

**The first version** that did the main job is commit `b85342e`. Later ones are measured against it in
[where-an-edits-time-goes.md](runs/where-an-edits-time-goes.md).

## Programs and splits

- [A model that is smaller than BMv2's JSON](decisions/program-model.md)
- [Holding the interpreter against simple_switch](decisions/agreeing-with-simple-switch.md)
- [A frame that stays as it arrived](decisions/a-frame-that-stays-as-it-arrived.md)
- [Searching for splits](decisions/searching-for-splits.md)
- [Cutting by flows](decisions/cutting-by-flows.md)
- [Carrying less than whole fields](decisions/carrying-less.md)
- [Any value in any room](decisions/any-value-in-any-room.md)
- [The plain split, and a search that cannot get worse](decisions/the-plain-split.md)
- [Committing edits, cut by cut](decisions/committing-edits.md)
- [Packing stages, and proving optima](decisions/packing-stages.md)
- [Starting an edit from the last split](decisions/edits-from-the-last-split.md)
- [A second generator, as a guard against overfitting](decisions/a-second-generator.md)
- [Families of programs, and a fuzzer that reshapes packets](decisions/families-of-programs.md)
- [A family nobody had seen](runs/a-family-nobody-had-seen.md)
- [What sixty thousand random splits found](runs/sixty-thousand-splits.md)
- [Copies and passes](decisions/copies-and-passes.md)
- [Meters as registers](decisions/meters-as-registers.md)
- [Digests, idle time-outs, direct meters and queues](decisions/externs-on-demand.md)

## Placement

- [Choosing hosts](decisions/choosing-hosts.md)
- [Making room, and fabrics where everything is known to fit](decisions/making-room.md)
- [Backups that survive any one failure, on few switches](decisions/backup-routes.md)
- [What creeps over a day of edits](decisions/what-creeps.md)
- [A whole workload by the deadline](decisions/a-plan-by-the-deadline.md)

## Rollout

- [One mechanism for every change: generations that close in-band](decisions/one-mechanism-for-every-change.md)
- [One state machine for the leader](decisions/one-reconciler.md)
- [Acknowledging only what can finish](decisions/rehearsing-a-rollout.md)
- [How the planner orders a rollout](decisions/planning-rollouts.md)
- [One round trip for each step of a rollout](decisions/one-write-for-each-step.md)
- [Keeping a flow in order across a flip](decisions/order-across-a-flip.md)
- [What a pause holds back](decisions/pausing-a-rollout.md)
- [One revision for each packet: writes to entries](decisions/one-revision-for-each-packet.md)
- [Where an edit's time goes](runs/where-an-edits-time-goes.md)
- [An edit in two seconds](decisions/an-edit-in-two-seconds.md)
- [A leader that only decides](decisions/a-leader-that-only-decides.md)
- [A busy leader on tight links](decisions/busy-and-tight.md)

## Failures

- [What the simulator found](runs/what-the-simulator-found.md)
- [Parking packets at a dead end](decisions/parking-at-a-dead-end.md)
- [Taking back a switch that was only paused](decisions/taking-back-a-paused-switch.md)
- [An endpoint that comes back](decisions/a-returning-endpoint.md)
- [What the promise check found](runs/what-the-promise-check-found.md)
- [No counts for 14 s, on a suspended machine](runs/a-check-on-a-suspended-machine.md)
- [A stricter promise check](runs/a-stricter-promise-check.md)
- [Counting a crash's losses within 5 s](decisions/repairing-in-time.md)
- [A control plane that shares its cores with 1,600 nodes](decisions/a-starved-control-plane.md)
- [Counting at the dead links](decisions/counting-at-the-dead-links.md)
- [Counting losses when the witnesses die too](decisions/counting-what-nobody-saw.md)
- [Was it still in flight?](decisions/was-it-still-in-flight.md)
- [Telling a slow neighbour from a dead one](decisions/slow-or-dead.md)
- [Noticing a silent node without spending the machine on it](decisions/probing-idle-nodes.md)
- [Election, fencing and timeouts from one key](decisions/one-chain-of-writes.md)
- [A store member that returns with an old or an empty disk](decisions/a-store-member-with-an-old-disk.md)
- [What fills the store](decisions/what-fills-the-store.md)

## The emulator

- [Running segments fast](decisions/packet-engine.md)
- [Machine code for segments, and lookups in full tables](decisions/machine-code.md)
- [Bounding the work for one packet, and ending a switch that hangs](decisions/work-for-one-packet.md)
- [When a node wakes up](decisions/batching.md)
- [Taking Python off the packet's path](decisions/datapath.md)
- [Reading trains, and still counting every datagram](decisions/trains.md)
- [Who loses when there is too much traffic](decisions/excess-and-overload.md)
- [Kestrel under its real load](runs/line-rate.md)
- [Loading a large bank while the switch forwards](decisions/loading-a-bank.md)
- [What a switch process weighs](decisions/memory-of-a-switch.md)
- [Starting 1,600 processes](decisions/starting-1600-processes.md)
- [Measuring with real TCP](runs/measuring-with-real-tcp.md)

## What people touch

- [Tenants, and what fuzzing the API found](decisions/api-security.md)
- [Closing the doors to a machine's other users](decisions/other-users.md)
- [One tenant must not slow another](decisions/fair-shares.md)
- [A planned stop, and what a restore is](decisions/a-planned-stop.md)
- [Changing the fabric while it carries traffic](decisions/changing-the-fabric.md)
- [A rolling upgrade](decisions/a-rolling-upgrade.md)
- [Rotating secrets without an outage](decisions/rotating-secrets.md)
- [Killing each operation at every step](runs/killing-each-operation.md)
- [A deployment as one P4Runtime switch](decisions/one-big-switch.md)
- [What a poll costs the leader](decisions/api-polling.md)
- [How far `plan`, `drain --dry-run` and `trace` can be believed](decisions/dry-runs.md)
- [A trace that speaks of the source](decisions/tracing-the-source.md)
- [Showing a tenant the packets that were really dropped](decisions/samples-of-real-drops.md)
- [A live map of 1,200 switches](decisions/a-map-of-1200-switches.md)
- [Fabrics nobody had seen](runs/fabrics-nobody-had-seen.md)

## Bugs that are open

Each bug has a file: how it showed, its cause, the fix, the test and the cost. The [README](../README.md#known-issues) lists all known issues.

- [Another's rollout takes a register's only standby](bugs/registers/a-rollout-takes-the-only-standby.md)
- [A cut of only the leader's machine has lost packets](bugs/buffering/a-cut-of-the-leaders-machine-lost-packets.md)
- [A leaf with no uplinks can hold its rack's packets to itself](bugs/buffering/a-cut-off-leaf-holds-its-racks-own-packets.md)
- [A rack that crashes sends no ICMP for the frames that it had let in](bugs/overload/a-crashed-rack-sends-no-icmp.md)
- [A rack whose switches wake with no leader carries nothing until there is one](bugs/buffering/a-rack-whose-switches-wake-waits-for-a-leader.md)
- [A spare copy never loads on tight links](bugs/planner/a-spare-copy-never-loads-on-tight-links.md)
- [A stop gives up on a moving queue whose rack has failed](bugs/stop-and-restore/a-stop-gives-up-on-a-queue-for-a-failed-rack.md)
- [A stop that begins in an owner's pause leaves packets behind](bugs/stop-and-restore/a-stop-leaves-buffered-packets-behind.md)
- [A stopped cluster's API port is free for a stranger](bugs/access/a-stopped-clusters-port-is-free.md)
- [A stream that loses its term and its connection at once logs a traceback](bugs/controllers/a-stream-that-ends-twice-logs-a-traceback.md)
- [A successor leads later than is promised](bugs/store/a-successor-leads-later-than-promised.md)
- [A write that a switch cannot apply pins its deployment to its hosts](bugs/planner/a-failing-write-pins-its-deployment.md)
- [After a lost store, the packets that a restore loses are not counted](bugs/stop-and-restore/a-lost-store-hides-what-a-restore-loses.md)
- [An undo to a version that 0.3.0 replaced can keep the present entries](bugs/operations/an-undo-past-an-upgrade-keeps-the-present-entries.md)
- [Both holders of a register can run in a partition](bugs/registers/a-cut-off-standby-lacks-writes.md)
- [Demand was lost at full size, on a host that kept its cores waiting](bugs/overload/demand-was-lost-at-full-size.md)
- [Digests are lost if the leader dies in an edit](bugs/controllers/digests-are-lost-if-the-leader-dies-in-an-edit.md)
- [Failures that still cost packets or an edit](bugs/buffering/failures-that-still-cost-packets.md)
- [Flows are dropped beside a switch that still has their segment](bugs/buffering/a-former-copy-is-not-used.md)
- [Flows stop while a new standby is sent a large register](bugs/registers/flows-wait-for-a-new-standbys-cells.md)
- [Flows wait for an owner that never got its cells](bugs/registers/flows-wait-for-an-owner-that-never-got-its-cells.md)
- [Flows wait for an owner that only the leader can reach](bugs/registers/flows-wait-for-a-hidden-owner.md)
- [Headers that only some packets gain have no room reserved](bugs/overload/some-added-headers-have-no-room.md)
- [On too few cores, edits and drains of a full fabric take minutes](bugs/planner/too-few-cores-for-a-full-fabric.md)
- [On too few cores, the drops of a cut are counted late](bugs/counts/too-few-cores-delay-the-counts-of-a-cut.md)
- [One domain's crash stops a holder in another](bugs/registers/a-domains-crash-stops-a-holder.md)
- [One tenant's deep link queue slows a drain, and another tenant's edit](bugs/overload/a-deep-link-queue-slows-drains-and-edits.md)
- [Packets that wait on a switch can meet a register after later ones](bugs/packet-order/stuck-packets-can-meet-a-register-late.md)
- [Some programs that clone and recirculate are refused](bugs/compiler-and-placer/some-clones-of-later-passes-are-refused.md)
- [Some splits turn jumbo frames away](bugs/compiler-and-placer/some-splits-turn-jumbo-frames-away.md)
- [The hand-over of a register takes route entries that nobody reserved](bugs/registers/hand-overs-take-unreserved-entries.md)
- [The healing of a cut still costs packets and time](bugs/buffering/real-cuts-still-cost-packets-and-time.md)
- [The role that returns second loses the backlog](bugs/controllers/the-role-that-returns-second-loses-the-backlog.md)
- [Some refusals are needless](bugs/compiler-and-placer/some-refusals-are-needless.md)

## Bugs that are mended

Some of these name a part that is still open.

- [A P4Info that repeated an action filled the leader](bugs/leader-stalls/a-p4info-that-repeated-an-action-filled-the-leader.md)
- [A P4Runtime call with the same key applied twice](bugs/repeated-requests/a-repeat-applied-twice.md)
- [A Read that nobody took kept its turn](bugs/leader-stalls/an-unread-read-kept-its-turn.md)
- [A TCP segment came out of order during a change](bugs/packet-order/a-tcp-segment-came-out-of-order.md)
- [A VERIFY_AND_SAVE that failed left the rollout paused](bugs/entries-and-cells/a-failed-save-left-a-pause.md)
- [A Write of 117 KB took gigabytes in the leader](bugs/leader-stalls/a-small-batch-filled-the-leader.md)
- [A backlog of packet-ins crowded digests out](bugs/controllers/a-backlog-of-packet-ins-crowded-digests-out.md)
- [A backup beside an upgrade took the state folder, and could end the cluster](bugs/operations/a-backup-took-the-folder-in-an-upgrade.md)
- [A backup cleared the mark of excess](bugs/overload/a-backup-cleared-the-mark-of-excess.md)
- [A backup passed the packets that its failed hop had sent on](bugs/packet-order/a-backup-passed-packets-on-their-way.md)
- [A backup that returned and left erased the awaited primary's id](bugs/controllers/a-backup-that-leaves-erases-the-awaited-id.md)
- [A backup's bid took the primary's rights away](bugs/controllers/a-backup-took-the-primarys-rights.md)
- [A batch of register writes was unbounded, and outlasted its token](bugs/access/register-writes-outlasted-their-token.md)
- [A batch that set a whole counter again and again hung the leader](bugs/leader-stalls/a-counter-write-hung-the-leader.md)
- [A blocked change of the fabric held a rotation up](bugs/operations/a-blocked-change-held-a-rotation-up.md)
- [A blocked drain hung when it was asked for again](bugs/planner/a-blocked-drain-hung-when-asked-again.md)
- [A change of hop reordered a flow at its register](bugs/packet-order/a-change-of-hop-reordered-a-register.md)
- [A change of model was accepted, and never ended](bugs/operations/a-change-of-model-never-ended.md)
- [A change of the fabric went on although an added switch never ran](bugs/operations/a-change-went-on-without-its-added-nodes.md)
- [A clone on a later pass was misparsed](bugs/compiler-and-placer/a-clone-on-a-later-pass-was-misparsed.md)
- [A clone whose stash was lost was counted as its program's drop](bugs/counts/a-lost-clone-was-counted-as-the-programs-drop.md)
- [A closed relay kept its stream](bugs/controllers/a-closed-relay-kept-its-stream.md)
- [A command made its write twice, and undid a later one](bugs/repeated-requests/a-late-repeat-made-a-write-twice.md)
- [A control named `tasuki` counted nothing, and its tables were hidden](bugs/compiler-and-placer/a-control-named-tasuki-counted-nothing.md)
- [A controller kept nodes that it could not reach](bugs/buffering/a-controller-kept-nodes-that-it-could-not-reach.md)
- [A controller that had stopped reading made another get packet-ins twice](bugs/controllers/a-stalled-controller-made-another-get-packet-ins-twice.md)
- [A controller that missed the restore of a lost store froze the leader](bugs/stop-and-restore/a-restore-misses-a-silent-controller.md)
- [A copied varbit had no split](bugs/compiler-and-placer/a-copied-varbit-had-no-split.md)
- [A copy that a drain had just loaded could take traffic as bytecode](bugs/planner/a-drains-new-copy-runs-as-bytecode.md)
- [A count was answered OK and not set](bugs/entries-and-cells/a-count-was-not-set-beside-a-failed-insert.md)
- [A counter was read as 0, and a confirmed reset was undone, while a switch was paused](bugs/counts/counter-read-without-silent-copy.md)
- [A damaged SQLite log lost acknowledged commits in silence](bugs/store/a-damaged-sqlite-log-lost-commits-in-silence.md)
- [A dead owner kept stranded flows dark](bugs/registers/a-dead-owner-kept-stranded-flows-dark.md)
- [A dead primary's pipeline wiped its successor's writes](bugs/controllers/a-dead-primarys-pipeline-wiped-its-successors-writes.md)
- [A dead rack leaked a generation's route entries](bugs/buffering/a-dead-rack-leaked-route-entries.md)
- [A dead rack stopped every edit](bugs/buffering/a-dead-rack-stopped-every-edit.md)
- [A dead stream to a switch was not noticed while datagrams got through](bugs/buffering/a-dead-stream-was-never-noticed.md)
- [A delete during a pause removed a const entry](bugs/entries-and-cells/a-paused-delete-removed-a-const-entry.md)
- [A deleted deployment was restored without its packet counts](bugs/stop-and-restore/a-deleted-deployment-was-restored-without-its-counts.md)
- [A deployment's first write waited for another tenant's rollout](bugs/entries-and-cells/a-first-write-waited-for-anothers-banks.md)
- [A digest list mixed two versions' digests](bugs/controllers/a-digest-list-mixed-two-versions.md)
- [A direct meter's reset during a pause failed, and was applied](bugs/entries-and-cells/a-meters-reset-in-a-pause-failed-and-applied.md)
- [A drain dropped the packets that waited for a cut which had healed](bugs/buffering/a-drain-dropped-packets-after-a-healing.md)
- [A drain never ended if no packet could reach the register's new owner](bugs/registers/unreachable-owner-never-confirms.md)
- [A drain never tried the split that would fit](bugs/planner/a-drain-never-tried-a-smaller-split.md)
- [A drain of large registers dropped packets](bugs/registers/a-snapshot-of-registers-dropped-packets.md)
- [A drain or a crash raised a version's bytes](bugs/planner/a-move-raised-the-bytes.md)
- [A drain that was slow to fail took all the planner's time](bugs/planner/a-slow-claim-took-all-the-planners-time.md)
- [A drain to another machine refilled a meter](bugs/entries-and-cells/a-moved-meter-was-refilled.md)
- [A drain took a switch that a starting change counted on](bugs/operations/a-drain-beside-a-starting-change.md)
- [A drain with no fault changed a register, some time after a partition](bugs/registers/drain-changes-register.md)
- [A drain with no leave to drop cut flows off for good](bugs/planner/a-drain-without-leave-kept-dropping.md)
- [A drain's detour kept borrowed room for good](bugs/planner/a-drains-detour-kept-a-loan-for-good.md)
- [A drain's dry run foretold wrongly](bugs/planner/a-drains-dry-run-foretold-wrongly.md)
- [A drain's dry run ignored its links](bugs/operations/a-drains-dry-run-ignored-its-links.md)
- [A drained link made a false proof](bugs/compiler-and-placer/a-drained-link-made-a-false-proof.md)
- [A dry run refused writes](bugs/entries-and-cells/a-dry-run-refused-writes.md)
- [A failed atomic batch made a version](bugs/entries-and-cells/a-failed-atomic-batch-made-a-version.md)
- [A file that another user had left received the secrets](bugs/access/a-planted-file-got-the-secrets.md)
- [A flip that kept a silent owner wiped what its standby had run](bugs/registers/a-flip-wiped-what-a-standby-ran.md)
- [A flipped bit spread to an etcd member that was long away, and the sound one was wiped](bugs/store/flipped-bit-spreads-by-a-snapshot.md)
- [A forbidden sender filled a tenant's socket](bugs/overload/a-forbidden-sender-filled-a-tenants-socket.md)
- [A frame that ended inside a loop's first round left with wrong bits](bugs/compiler-and-placer/a-short-frame-lost-values-in-a-loop.md)
- [A frame that grew too large got no ICMP, as its rack restarted or after it was buffered](bugs/operations/a-grown-frame-got-no-icmp-in-an-upgrade.md)
- [A frozen machine woke, and its replaced owner ran a backlog on old cells](bugs/registers/a-woken-machine-runs-on-old-cells.md)
- [A full machine took 11 s to find a cut, and called its counts fresh](bugs/buffering/a-full-machine-found-cuts-late.md)
- [A gNMI subscriber was never told of ports that an edit adds or removes](bugs/controllers/a-subscriber-missed-new-ports.md)
- [A gone primary's id was never given up](bugs/controllers/a-gone-primarys-id-was-never-given-up.md)
- [A healed cut was noticed late, and a lasting one could pass for a slow process](bugs/buffering/a-healed-cut-was-noticed-late.md)
- [A held version stopped the digests of the one that served](bugs/controllers/a-held-version-stopped-digests.md)
- [A held version was shown as if it served](bugs/entries-and-cells/a-held-version-was-shown-as-live.md)
- [A hop that returned passed a deep queue at a register](bugs/packet-order/a-returning-hop-passed-a-deep-queue.md)
- [A hung worker stopped every decision](bugs/leader-stalls/a-hung-worker-stopped-the-leader.md)
- [A jumbo frame overran the log](bugs/compiler-and-placer/a-jumbo-frame-overruns-the-log.md)
- [A kept CRC's parameters went to another hash](bugs/entries-and-cells/a-kept-crc-went-to-another-hash.md)
- [A kept session did not reach a new clone from egress](bugs/entries-and-cells/a-kept-session-missed-new-clones.md)
- [A late endpoint called demand excess](bugs/overload/a-late-endpoint-called-demand-excess.md)
- [A late receipt shed excess on an idle fabric](bugs/registers/a-late-receipt-shed-excess.md)
- [A late switch called copies excess](bugs/overload/a-late-switch-called-copies-excess.md)
- [A late switch dropped what it caught up on](bugs/overload/a-late-switch-dropped-what-it-caught-up-on.md)
- [A leader that could start no solver kept the lead](bugs/store/a-leader-with-no-solvers-kept-the-lead.md)
- [A leader that lost only the store's ports held requests](bugs/store/a-leader-without-the-store-holds-requests.md)
- [A leader that reached no controller kept the lead](bugs/store/a-leader-with-no-controller-kept-the-lead.md)
- [A leader that was cut off held requests for 16 s](bugs/store/a-cut-off-leader-held-requests.md)
- [A leader went on acknowledging into a deleted SQLite file](bugs/store/a-deleted-sqlite-file-took-writes.md)
- [A leave to drop that was withdrawn during a stop still stood](bugs/stop-and-restore/a-leave-withdrawn-in-a-stop-stood.md)
- [A link's drain failed requests with a bare 500](bugs/operations/a-links-drain-failed-requests-with-500.md)
- [A link's drain left an acknowledged edit with no way to go live](bugs/planner/a-links-drain-stranded-an-edit.md)
- [A local user was sent a switch's credential](bugs/access/a-stranger-got-a-switchs-credential.md)
- [A local user was sent the operator's token](bugs/access/a-stranger-got-the-operators-token.md)
- [A long search for room held a drain](bugs/planner/a-long-search-held-a-drain.md)
- [A loop that skips lost packets on simple_switch](bugs/compiler-and-placer/a-skipping-loop-lost-packets-on-simple-switch.md)
- [A loss of power could hide a damaged SQLite log](bugs/store/a-loss-of-power-hides-a-damaged-log.md)
- [A machine with a folder from before a rotation never rejoined](bugs/operations/old-folder-after-a-rotation.md)
- [A maintenance got a change of model refused](bugs/operations/a-maintenance-got-a-change-of-model-refused.md)
- [A member's write put a held version's rows into the serving one](bugs/entries-and-cells/a-members-write-leaked-a-held-versions-rows.md)
- [A meter that grew lacked its new cells](bugs/entries-and-cells/a-resized-meter-lacked-its-cells.md)
- [A meter with no rates could not be removed with keep_entries](bugs/entries-and-cells/an-unused-meter-blocked-an-edit.md)
- [A misspelt name deposed the leader](bugs/leader-stalls/a-misspelt-name-deposed-the-leader.md)
- [A move ahead of a stalled edit held a drain for good](bugs/planner/a-move-ahead-of-an-edit-held-a-drain.md)
- [A move of a store that was cut short kept the old cluster's machines](bugs/stop-and-restore/an-interrupted-move-kept-the-old-machines.md)
- [A move that raised an error held its drain for ever](bugs/planner/a-move-that-raised-held-a-drain.md)
- [A moved varbit killed simple_switch](bugs/compiler-and-placer/a-moved-varbit-killed-simple-switch.md)
- [A multicast group was answered OK and thrown away](bugs/entries-and-cells/an-unused-group-was-thrown-away.md)
- [A negative argument took switches down](bugs/compiler-and-placer/a-negative-argument-took-switches-down.md)
- [A new deployment got packets that were sent before it existed](bugs/buffering/a-new-deployment-got-earlier-packets.md)
- [A new leader did not recognise a stored step](bugs/planner/anothers-detour-keeps-a-copy-waiting.md)
- [A new leader passed on an old sweep](bugs/buffering/a-new-leader-passed-on-an-old-sweep.md)
- [A new leader showed a silent rack's old counts as fresh](bugs/counts/a-new-leader-took-old-counts-for-fresh.md)
- [A new primary lost its first packet-in](bugs/controllers/a-new-primary-lost-its-first-packet-in.md)
- [A new store that had counted further replaced the lost one's backup](bugs/stop-and-restore/a-new-store-can-replace-a-backup.md)
- [A newcomer took the primary's place when the leader changed](bugs/controllers/two-primaries-across-a-leader-change.md)
- [A packet that grew too large got no ICMP](bugs/overload/a-grown-packet-got-no-icmp.md)
- [A packet-out header went unbounded into the state and to endpoints](bugs/leader-stalls/a-packet-out-header-went-unbounded-into-the-state.md)
- [A parser's loop timed out once split](bugs/compiler-and-placer/a-parser-loop-timed-out-once-split.md)
- [A pause at a drain's flip reordered a flow at its registers](bugs/packet-order/a-pause-in-a-flip-reordered-two-registers.md)
- [A pause got a tenant past its quotas](bugs/planner/a-pause-escaped-the-quotas.md)
- [A pause of a few seconds erased every cell](bugs/registers/pause-erases-registers.md)
- [A pause of a switch that only forwarded erased a register in a flip](bugs/registers/broken-hand-over-erases-registers.md)
- [A paused edit got a larger model refused](bugs/operations/a-paused-edit-got-a-larger-model-refused.md)
- [A paused rack lost a live port's packets, if its VNI had had another user](bugs/buffering/a-paused-rack-lost-a-live-ports-packets.md)
- [A paused tenant's route entries were reserved by nobody](bugs/planner/a-paused-tenants-entries-were-unreserved.md)
- [A paused version kept the one that serves from being rebuilt](bugs/planner/a-paused-version-kept-the-serving-one-down.md)
- [A placement lost race after race for room](bugs/planner/a-placement-lost-every-race.md)
- [A planned stop did not count what a rack kept for a port that had yet to open](bugs/stop-and-restore/stop-loses-strays.md)
- [A planned stop did not miss a silent rack's counts](bugs/stop-and-restore/a-stop-did-not-miss-a-silent-racks-counts.md)
- [A planned stop or a restore forgot what served](bugs/stop-and-restore/stop-forgets-what-served.md)
- [A planned stop saved registers while packets still ran on them](bugs/stop-and-restore/a-stop-saved-registers-too-early.md)
- [A planned stop was skipped while the only orchestrator restarted](bugs/stop-and-restore/a-stop-was-skipped-while-the-orchestrator-restarted.md)
- [A planned stop went on asking with a token that a rotation had ended](bugs/stop-and-restore/a-stop-asked-with-a-rotated-token.md)
- [A planted `prometheus.yml` could have the token sent elsewhere](bugs/access/a-planted-prometheus-file-got-the-token.md)
- [A primary lost packet-ins when another role's stream ended](bugs/controllers/packet-ins-were-lost-when-another-role-left.md)
- [A primary's writes were denied at a change of leader](bugs/controllers/a-primarys-write-was-denied-at-a-change-of-leader.md)
- [A program's names swelled in the leader](bugs/leader-stalls/a-schema-swelled-in-the-leader.md)
- [A rack dropped packets before it knew their port](bugs/buffering/a-rack-dropped-packets-before-it-knew-their-port.md)
- [A rack out of reach, and with no path, kept a drain undecided](bugs/planner/a-rack-with-no-path-kept-a-drain-undecided.md)
- [A rack that restarted with no leader kept only 16 MB](bugs/buffering/a-restarted-rack-keeps-only-16-mb.md)
- [A rack that returned kept losses that were only feared](bugs/counts/a-returned-rack-kept-feared-losses.md)
- [A rack's death dropped the queue on its leaf](bugs/packet-order/a-racks-death-drops-its-leafs-queue.md)
- [A rack's last report could be lost in an upgrade](bugs/counts/a-racks-last-report-could-be-lost.md)
- [A rack's second crash hid the packets that it had reported keeping](bugs/counts/a-second-crash-hid-a-racks-strays.md)
- [A receipt stored every rejection of its batch](bugs/leader-stalls/receipts-stored-every-rejection.md)
- [A refusal left others moved](bugs/planner/a-refusal-left-others-moved.md)
- [A register could not be read while no packet could reach it](bugs/registers/a-register-with-no-flows-had-no-owner.md)
- [A register of no bits took no room](bugs/overload/a-register-of-no-bits-took-no-room.md)
- [A register that was only declared was read as 0](bugs/entries-and-cells/an-unused-register-was-read-as-0.md)
- [A rehearsal proved nothing about the planner](bugs/planner/a-rehearsal-proved-nothing.md)
- [A rejected batch made every later leader hold writes of cells for 35 s](bugs/leader-stalls/a-rejected-batch-stalled-every-later-leader.md)
- [A relay held too much, and could stop a controller that only sends](bugs/leader-stalls/a-relay-held-too-many-packets.md)
- [A relay that was cut off lost its primary's place](bugs/controllers/a-cut-off-relay-lost-its-primarys-place.md)
- [A release that was stuck was split again only once](bugs/planner/a-stuck-release-was-split-again-only-once.md)
- [A removed port stayed up over gNMI](bugs/controllers/a-removed-port-stayed-up.md)
- [A repair took the route entries of the next generation](bugs/planner/a-repair-took-the-next-generations-entries.md)
- [A repeat of what had been applied got 422](bugs/repeated-requests/a-repeat-was-turned-down.md)
- [A repeated commit ended a later pause](bugs/repeated-requests/a-repeated-commit-ended-a-pause.md)
- [A repeated deletion removed the next deployment of that name](bugs/repeated-requests/repeated-delete.md)
- [A repeated edit said that it had discarded nothing](bugs/repeated-requests/a-repeat-forgot-its-discarded-writes.md)
- [A repeated edit waited in line behind itself](bugs/repeated-requests/a-repeat-queued-behind-itself.md)
- [A repeated register write was made twice if the register had moved](bugs/registers/a-moved-register-was-written-twice.md)
- [A repeated undo said that it had discarded no writes](bugs/repeated-requests/a-repeated-undo-forgot-its-discarded-writes.md)
- [A repeated write of a value set undid a later one](bugs/repeated-requests/a-repeat-reverted-a-value-set.md)
- [A repeated write went into a later deployment of the same name](bugs/repeated-requests/a-repeated-write-went-into-the-successor.md)
- [A replaced owner ran on for a rack that had not flipped](bugs/registers/a-replaced-owner-ran-on-for-a-rack-that-had-not-flipped.md)
- [A replaced, removed or rotated token kept its access](bugs/access/an-ended-token-kept-its-access.md)
- [A reset was taken for death](bugs/buffering/a-reset-was-taken-for-death.md)
- [A restart erased a switch's counters, with no remark](bugs/counts/crash-erases-counters.md)
- [A restarted rack forgot its ports and their senders](bugs/buffering/a-restarted-rack-forgot-its-ports-and-senders.md)
- [A restarted rack's backlog was all excess](bugs/overload/a-restarted-racks-backlog-was-all-excess.md)
- [A restore amid a drain left copies unloaded for good](bugs/stop-and-restore/a-restore-amid-a-drain-left-copies-unloaded.md)
- [A restore amid failures left one packet uncounted](bugs/stop-and-restore/a-restore-left-a-packet-uncounted.md)
- [A restore ended a change of model early](bugs/stop-and-restore/a-restore-ended-a-change-of-model.md)
- [A restore gave away the room of a way round a dead switch](bugs/stop-and-restore/a-restore-overloads-a-second-detour.md)
- [A restore granted a drain that a deployment's last copy had blocked](bugs/stop-and-restore/restore-granted-a-blocked-drain.md)
- [A restore ignored a change of the fabric](bugs/stop-and-restore/restore-during-a-fabric-change.md)
- [A restore lost packets uncounted, and brought back old cells](bugs/stop-and-restore/a-restore-hid-drops-and-brought-old-cells.md)
- [A restore lowered a program's counters, and did not say so](bugs/stop-and-restore/a-restore-lowered-counters-unreported.md)
- [A restore that was cut short left no leader](bugs/stop-and-restore/interrupted-restore.md)
- [A restore trusted an older store over its backup](bugs/stop-and-restore/a-restore-trusted-an-older-store.md)
- [A resubmitted frame was changed](bugs/compiler-and-placer/a-resubmitted-frame-was-changed.md)
- [A resume beside an edit erased a register](bugs/registers/a-resume-beside-an-edit-erased-a-register.md)
- [A row that named a held version's member was confirmed, and packets did not meet it](bugs/entries-and-cells/a-held-member-did-not-fit-the-serving-version.md)
- [A row that was written again timed out early](bugs/entries-and-cells/a-rewritten-row-timed-out-early.md)
- [A row with rates was refused while its table was being made smaller](bugs/entries-and-cells/a-rated-row-was-refused-while-its-table-shrank.md)
- [A saved version that was split again kept the old counts](bugs/entries-and-cells/a-saved-version-split-again-kept-old-counts.md)
- [A second cluster on one etcd took the first over](bugs/store/a-second-cluster-took-over-an-etcd.md)
- [A segment passed the limit on work](bugs/compiler-and-placer/a-segment-passed-the-limit-on-work.md)
- [A shrink gave a row the bucket of its earlier life](bugs/entries-and-cells/a-shrink-gave-a-row-the-bucket-of-its-earlier-life.md)
- [A signed field caused a refusal](bugs/compiler-and-placer/a-signed-field-caused-a-refusal.md)
- [A silent peer delayed the news that nodes were down](bugs/buffering/a-silent-peer-delayed-news-of-nodes.md)
- [A silent rack hid the packets that a restore lost](bugs/stop-and-restore/a-silent-rack-hid-what-a-restore-lost.md)
- [A silent store let a newcomer be the primary](bugs/controllers/a-silent-store-let-a-newcomer-be-the-primary.md)
- [A silent store member or orchestrator showed as down only after 8 s](bugs/store/a-silent-store-member-showed-after-8-s.md)
- [A slow leader never finished an edit](bugs/planner/a-slow-leader-never-finishes-an-edit.md)
- [A slow planned stop lost every tenant's registers](bugs/stop-and-restore/slow-stop-loses-registers.md)
- [A slow program within its demand starved its switch](bugs/overload/a-slow-program-starved-its-switch.md)
- [A slow step hid a rack's last report](bugs/counts/a-slow-step-hid-a-racks-last-report.md)
- [A spare switch caused a refusal](bugs/compiler-and-placer/a-spare-switch-caused-a-refusal.md)
- [A split mangled negative arguments](bugs/compiler-and-placer/a-split-mangled-negative-arguments.md)
- [A stall in a flip reordered a flow](bugs/packet-order/a-stall-in-a-flip-reordered-a-flow.md)
- [A standby replaced a silent owner though no packet could reach it](bugs/registers/a-standby-replaced-its-owner-in-vain.md)
- [A standby that had been away in a flip stood in with old cells](bugs/registers/a-standby-stood-in-stale-after-a-flip.md)
- [A standby that had been away stood in with old cells](bugs/registers/a-stale-standby-stood-in.md)
- [A standby that stood in for a frozen owner lacked its latest writes](bugs/registers/a-frozen-owner-kept-its-latest-writes.md)
- [A standby that took over just as new routes were laid lost its writes](bugs/registers/a-standby-took-over-beside-a-flip.md)
- [A standby that woke from a freeze repeated its owner's counts](bugs/registers/a-frozen-standby-once-repeated-counts.md)
- [A start just after a kill met its predecessor's etcd](bugs/operations/a-start-met-its-own-etcd.md)
- [A step of the schedule lacked some detours](bugs/planner/a-step-lacked-some-detours.md)
- [A stop and start ran a flow's packets out of order](bugs/packet-order/a-stop-reordered-what-was-in-a-ports-socket.md)
- [A stop gave away the room of a detour, and the start overloaded a link](bugs/stop-and-restore/stop-gave-away-a-detours-room.md)
- [A stop just after every node had restarted was answered, and did not hold](bugs/stop-and-restore/a-stop-just-after-a-restart-did-not-hold.md)
- [A stopped cluster on etcd could not be restored, verified or backed up](bugs/stop-and-restore/stopped-etcd-cluster.md)
- [A stopped cluster's backup rolled registers back, unreported](bugs/stop-and-restore/a-stopped-clusters-backup-rolled-registers-back.md)
- [A store member that kept crashing let an old disk vote, and an acknowledged write was lost](bugs/store/crashing-member-let-an-old-disk-vote.md)
- [A store that lacked only writes went unnoticed](bugs/stop-and-restore/an-old-store-hid-later-writes.md)
- [A store that moved to a new cluster file kept the old one's homes and machines](bugs/stop-and-restore/a-moved-store-kept-its-old-homes.md)
- [A stranger passed the check of who listens](bugs/access/a-stranger-passed-the-check-of-the-listener.md)
- [A stranger's junk got a tenant shed](bugs/overload/junk-got-a-tenant-shed.md)
- [A stream ended after several changes of leader](bugs/controllers/a-stream-ended-after-several-leaders.md)
- [A stream of failures held up every edit and drain](bugs/planner/steady-failures-held-every-edit.md)
- [A switch that became a standby again stood in on the cells of its earlier stint](bugs/registers/a-returning-standby-stood-in-on-old-cells.md)
- [A switch that both routes crossed let both holders run in a cut](bugs/registers/a-shared-switch-let-both-holders-run.md)
- [A switch took its supervisor's port in an upgrade](bugs/operations/a-switch-took-its-supervisors-port.md)
- [A switch was listed as drained while it carried traffic](bugs/planner/a-drained-switch-carried-traffic.md)
- [A switch with no links kept its copies](bugs/buffering/a-switch-with-no-links-kept-its-copies.md)
- [A switch's loader kept its sockets, so the switch could not restart](bugs/operations/a-loader-kept-its-switchs-sockets.md)
- [A table with a direct meter could not shrink round its rows](bugs/entries-and-cells/a-metered-table-could-not-shrink.md)
- [A tenant that cancelled its calls took every solver](bugs/leader-stalls/cancelled-calls-took-every-solver.md)
- [A tenant that was added again was given its predecessor's answer to a write](bugs/repeated-requests/tenant-inherited-write-receipts.md)
- [A tenant who kept editing held a drain](bugs/planner/a-tenant-who-kept-editing-held-a-drain.md)
- [A tenant's P4Info multiplied the leader's work, and deposed it](bugs/leader-stalls/a-p4info-multiplied-the-leaders-work.md)
- [A tenant's own reads could end its stream](bugs/controllers/a-read-rate-ended-a-stream.md)
- [A test of collection raced the news of a death](bugs/commands/a-test-of-collection-raced-the-news-of-a-death.md)
- [A trace answered 503 when a flip overtook it](bugs/commands/a-trace-failed-when-a-flip-overtook-it.md)
- [A value set could not be emptied](bugs/entries-and-cells/a-value-set-could-not-be-emptied.md)
- [A value set's write was answered with an error, and took effect](bugs/entries-and-cells/a-failed-value-set-write-took-effect.md)
- [A version that only declared a register made it forget its presets](bugs/entries-and-cells/an-unused-register-forgot-its-presets.md)
- [A version took traffic before its machine code was ready](bugs/planner/a-version-took-traffic-as-bytecode.md)
- [A version was live before a rack could know its port](bugs/buffering/live-before-a-rack-knew-its-port.md)
- [A version was not read as it was submitted](bugs/entries-and-cells/a-version-was-not-read-as-submitted.md)
- [A waiting PUT was acknowledged on VNIs that had become another tenant's](bugs/access/an-ended-token-took-anothers-vni.md)
- [A woken owner ran its whole backlog, and then dropped it](bugs/registers/a-woken-owner-dropped-its-backlog.md)
- [A woken rack's backlog was passed](bugs/packet-order/a-woken-racks-backlog-was-divided.md)
- [A woken switch counted its lost packets as `no_path`](bugs/buffering/a-woken-switch-blamed-no-path.md)
- [A woken switch read a session that had ended, and its stale packets met a register late](bugs/buffering/a-woken-switch-read-an-ended-session.md)
- [A worker's death left a drain undecided](bugs/planner/a-dead-worker-left-a-drain-undecided.md)
- [A worker's start that was cancelled ended the fork server, and other jobs failed](bugs/operations/a-cancelled-start-ended-the-fork-server.md)
- [A write during a pause missed the serving version's own rows](bugs/entries-and-cells/a-write-missed-the-serving-versions-own-rows.md)
- [A write of 40 MB was resent without end](bugs/leader-stalls/a-large-write-was-resent-without-end.md)
- [A write that a switch could not apply held drains and others' edits](bugs/planner/a-failing-feed-held-everyone.md)
- [A write that switches had no room for hung drains](bugs/leader-stalls/a-group-write-hung-drains.md)
- [A written clone session was thrown away](bugs/entries-and-cells/a-written-session-was-left-out.md)
- [After a change of the fabric, one taken port kept a stopped cluster from starting](bugs/operations/a-taken-port-stopped-a-changed-cluster.md)
- [After a crash in a rotation, the stopped store could not be verified, backed up or restored](bugs/operations/a-killed-rotation-shut-the-store.md)
- [After a long pause, packets with a path were dropped](bugs/buffering/a-long-pause-dropped-packets-with-a-path.md)
- [After a loss of power, fewer packets had entered than had come out](bugs/counts/a-power-loss-leaves-entered-too-low.md)
- [After a lost store was restored, more packets were delivered than had entered](bugs/stop-and-restore/a-restore-showed-more-delivered-than-entered.md)
- [After a lost store, the restored cluster stayed frozen](bugs/stop-and-restore/a-restored-cluster-stayed-frozen.md)
- [After a restore into a lost store, a replaced machine kept the first fabric](bugs/stop-and-restore/restore-forgot-the-changed-fabric.md)
- [After a restore with a switch powered off, the leader was never ready](bugs/stop-and-restore/a-restored-leader-was-never-ready.md)
- [After a stop and a start, a standby's older cells beat the saved ones](bugs/registers/stale-standby-beats-saved-cells.md)
- [After an undo, `apply` sent nothing though the entries were not the file's](bugs/commands/apply-sent-nothing-after-an-undo.md)
- [After an upgrade, a sweep wiped the direct counts of live rows](bugs/counts/a-sweep-wiped-an-old-builds-counts.md)
- [An answered write was not live in a partition](bugs/entries-and-cells/an-answered-write-was-not-live-in-a-partition.md)
- [An earlier packet steered the plain split's parser on simple_switch](bugs/compiler-and-placer/an-earlier-packet-steered-the-plain-split.md)
- [An edit after `VERIFY_AND_SAVE` lost a counter's write, and brought cleared counts back](bugs/entries-and-cells/an-edit-after-a-save-lost-a-counters-write.md)
- [An edit and a quick undo sent acknowledged digests again](bugs/controllers/an-undo-sent-old-digests-again.md)
- [An edit counted on copies behind a drained switch](bugs/planner/an-edit-counted-on-copies-behind-a-drain.md)
- [An edit ended the wait for a paused switch](bugs/buffering/an-edit-ended-the-wait-for-a-paused-switch.md)
- [An edit of entries lost 24 races with nobody](bugs/planner/new-entries-lost-a-race-with-nobody.md)
- [An edit of entries waited 30 s for a spare copy](bugs/planner/an-edit-of-entries-waited-for-a-spare.md)
- [An edit of the controller's headers mangled packet-ins and packet-outs](bugs/controllers/an-edit-mangled-packet-ins.md)
- [An edit slipped through a pause, and erased a register](bugs/entries-and-cells/an-edit-slipped-through-a-pause.md)
- [An edit that added a row refilled other rows' direct meters](bugs/entries-and-cells/an-edit-refilled-other-rows-meters.md)
- [An edit that changed a register's preset to 0 was ignored](bugs/entries-and-cells/a-preset-of-0-was-ignored.md)
- [An edit that kept a register, but no longer used it, erased it](bugs/entries-and-cells/an-unused-register-was-erased.md)
- [An edit that kept the entries reset a custom CRC](bugs/entries-and-cells/keeping-entries-reset-a-crc.md)
- [An edit that moved the CPU port lost packet-ins](bugs/controllers/a-moved-cpu-port-lost-packet-ins.md)
- [An edit that needed a switch which had just failed got 409](bugs/planner/a-failure-got-an-edit-refused-too-soon.md)
- [An edit that renumbered p4c's temporaries dropped digests](bugs/controllers/renumbered-temporaries-dropped-digests.md)
- [An edit that resized a meter refilled its buckets](bugs/entries-and-cells/a-resized-meter-is-refilled.md)
- [An edit that waited for a dead rack held a harmless drain](bugs/planner/an-edit-that-could-not-flip-held-a-drain.md)
- [An edit waited for good with flows that a drain had cut off](bugs/buffering/an-edit-waited-with-cut-off-flows.md)
- [An edit whose caller gave up took rows that it could not hold](bugs/operations/a-cancelled-edit-took-a-misfit.md)
- [An edit with keep_entries reverted a value set](bugs/entries-and-cells/an-edit-reverted-a-value-set.md)
- [An edit with no presets zeroed a preset register](bugs/entries-and-cells/edit-forgets-presets.md)
- [An empty switch was taken although its twin had died](bugs/planner/an-empty-switch-was-taken-though-its-twin-had-died.md)
- [An etcd member whose database was cut short could send no snapshot](bugs/store/a-shortened-etcd-database-sent-no-snapshot.md)
- [An idle node that fell silent stopped edits, drains, writes and counts](bugs/buffering/an-idle-silent-node-stopped-everything.md)
- [An idle rack's death counted delivered packets as lost](bugs/counts/an-idle-racks-death-counted-delivered-packets.md)
- [An interrupted planned stop emptied every register, and reported nothing](bugs/stop-and-restore/interrupted-stop-unreported.md)
- [An old split outlived its mending](bugs/operations/an-old-split-outlived-its-mending.md)
- [An old word of stuck packets held a port back for 2 s](bugs/packet-order/an-old-word-of-stuck-packets-held-a-port.md)
- [An old word of stuck packets held flows up after a healing](bugs/packet-order/an-old-word-of-stuck-packets-held-flows-up.md)
- [An only orchestrator made no edit while its temporary folder was full](bugs/operations/an-only-orchestrator-needs-a-temporary-folder.md)
- [An owner and a standby that woke together both ran](bugs/registers/two-woken-holders-both-ran.md)
- [An owner let out packets before it noticed a cut, and their writes were lost](bugs/registers/an-owner-ran-on-before-it-noticed-a-cut.md)
- [An owner that woke into a flip let out packets whose writes were lost](bugs/registers/a-woken-owner-let-overtaken-packets-out.md)
- [An undo after a change of leader sent old digests again](bugs/controllers/an-undo-after-a-change-of-leader-sent-old-digests.md)
- [An undo brought a deleted deployment back](bugs/entries-and-cells/an-undo-revived-a-deleted-deployment.md)
- [An undo brought back rows that its version never had](bugs/entries-and-cells/an-undo-brought-back-deleted-rows.md)
- [An undo discarded every write once a meter had rates](bugs/entries-and-cells/an-undo-dropped-a-controllers-rows.md)
- [An undo lost a write that raced it](bugs/entries-and-cells/an-undo-lost-a-racing-write.md)
- [An undo to a first version with `keep_entries` kept the bad version's entries](bugs/entries-and-cells/an-undo-to-a-first-version-kept-bad-entries.md)
- [An undo to a saved version kept the old counts and registers](bugs/entries-and-cells/an-undo-to-a-saved-version-kept-old-counts.md)
- [An undo to a version for which 0.3.0 had kept entries lost them](bugs/operations/an-undo-lost-rows-that-0.3.0-had-kept.md)
- [An undo to a version with keep_entries was refused, or undid no entries](bugs/entries-and-cells/a-kept-version-had-no-entries-to-go-back-to.md)
- [An upgrade dropped packets that had a path](bugs/operations/upgrade-drops-packets.md)
- [An upgrade ended a register's last holder before its successor had the cells](bugs/registers/an-upgrade-ended-a-registers-keeper.md)
- [An upgrade restarted a rack that still held packets](bugs/operations/a-rack-restarted-with-packets-in-it.md)
- [An upgrade was checked in the operator's environment, and took the machine down](bugs/operations/an-upgrade-was-checked-in-the-wrong-environment.md)
- [Answers that nobody read were held without bound](bugs/leader-stalls/unread-answers-were-held.md)
- [Behind a held version, P4Runtime could not read a register](bugs/entries-and-cells/a-register-was-unreadable-behind-a-held-version.md)
- [Buffered packet-outs entered the next version with the old one's header](bugs/controllers/buffered-packet-outs-entered-another-version.md)
- [Buffered packets outlived their rows](bugs/buffering/buffered-packets-outlived-their-rows.md)
- [Buffered packets were overtaken](bugs/packet-order/buffered-packets-were-overtaken.md)
- [Byte counters depended on the cut](bugs/compiler-and-placer/byte-counters-depended-on-the-cut.md)
- [Cached pipelines filled the leader](bugs/leader-stalls/cached-pipelines-filled-the-leader.md)
- [Changing a member 1,100 times wedged its deployment](bugs/entries-and-cells/changing-a-member-wedged-writes.md)
- [Clearing millions of counters held the leader for seconds](bugs/leader-stalls/clearing-millions-of-counters.md)
- [Clones stayed left out, and a stash stayed](bugs/compiler-and-placer/clones-stayed-left-out.md)
- [Copies that egress dropped were never limited](bugs/overload/dropped-copies-were-never-limited.md)
- [Counts that had been shown fell](bugs/counts/shown-counts-fell.md)
- [Cuts of whole machines were followed late](bugs/buffering/cuts-of-whole-machines-are-followed-late.md)
- [Dead links were forgotten](bugs/buffering/dead-links-were-forgotten.md)
- [Demand was shed while another tenant's excess ran](bugs/overload/demand-was-shed-for-anothers-excess.md)
- [Detours were neither rehearsed with route entries nor charged for them](bugs/planner/detours-lacked-route-entries.md)
- [Digests and reads told of writes that were then lost, and a write that failed stood](bugs/registers/digests-told-of-writes-that-were-lost.md)
- [Digests that were being gathered were lost at any bid](bugs/controllers/gathered-digests-were-lost-at-a-bid.md)
- [Digests that were gathered for over 3 s were lost with their leader](bugs/controllers/long-gathered-digests-died-with-the-leader.md)
- [Digests were lost while a new leader was not yet ready to fetch them](bugs/controllers/digests-aged-while-no-leader-fetched-them.md)
- [Drops went on after a lost copy was rebuilt](bugs/buffering/drops-went-on-after-a-copy-was-rebuilt.md)
- [Each new leader had a drain stand back for repairs again](bugs/planner/new-leaders-kept-a-drain-standing-back.md)
- [Each of many digests had a room of its own in the leader](bugs/leader-stalls/many-digests-each-had-their-own-room.md)
- [Earlier drops hid the packets that a restore lost](bugs/stop-and-restore/earlier-drops-hid-what-a-restore-lost.md)
- [Edits alone made the counters report a crash's loss](bugs/counts/edits-reported-lost-counts.md)
- [Egress never ran for a copy to port 511](bugs/compiler-and-placer/egress-never-ran-for-a-copy-to-port-511.md)
- [Every flip sent each register whole to its standby](bugs/registers/every-flip-sent-registers-whole.md)
- [Excess that filled a later link to the standby delayed packets within demand](bugs/registers/excess-fills-a-later-link-to-the-standby.md)
- [Groups were charged nothing, and took gigabytes of a switch](bugs/overload/groups-filled-a-switch.md)
- [Headers that a program adds were not reserved](bugs/overload/added-headers-were-not-reserved.md)
- [Idle rows with many keys held up a neighbour's writes](bugs/leader-stalls/idle-rows-stalled-the-leader.md)
- [Idle time-outs that nobody read filled the leader](bugs/leader-stalls/unread-notifications-filled-the-leader.md)
- [In YAML some MAC addresses silently became others](bugs/commands/yaml-numbers.md)
- [In a partition, owner and standby both ran](bugs/registers/both-holders-ran-in-a-partition.md)
- [Late counts passed for fresh, at a cut and at its healing](bugs/counts/late-counts-passed-for-fresh.md)
- [Listed rows did not come in the order in which they win](bugs/entries-and-cells/listed-rows-changed-their-order.md)
- [Listing entries silenced the leader](bugs/leader-stalls/listing-groups-silenced-the-leader.md)
- [Many skips made segments that could not be loaded](bugs/compiler-and-placer/many-skips-made-unloadable-segments.md)
- [Many unused registers hung every leader](bugs/leader-stalls/many-unused-registers-hung-every-leader.md)
- [Narrowing a tenant's VNIs opened its ports to strangers](bugs/access/senders-followed-the-range.md)
- [New routes came faster than old ones closed](bugs/planner/routes-came-faster-than-they-closed.md)
- [Not a bug: an edit gives a new row the buckets of its deleted namesake](bugs/entries-and-cells/an-edit-gives-a-new-row-its-namesakes-buckets.md)
- [Nothing restarted an orchestrator that hung](bugs/leader-stalls/a-hung-orchestrator-stayed-hung.md)
- [Old counts were shown as fresh](bugs/counts/old-counts-are-shown-as-fresh.md)
- [Old deletes removed a new version's own rows](bugs/entries-and-cells/old-deletes-removed-new-rows.md)
- [On a fabric of two models, one ternary table and one counter were refused](bugs/compiler-and-placer/a-model-without-tcam-got-a-ternary-table.md)
- [On full cores, a backlog fed itself](bugs/overload/a-backlog-fed-itself-on-full-cores.md)
- [On one machine, a rotation left etcd's key as it was](bugs/operations/rotation-kept-etcds-key.md)
- [On one machine, the restore of a lost store brought the first fabric back](bugs/stop-and-restore/a-restore-brought-the-first-fabric-back.md)
- [On several machines, a meter limited nothing if its program read the timestamp](bugs/compiler-and-placer/a-meter-met-several-clocks.md)
- [On several machines, the store of a stopped cluster could not be reached](bugs/stop-and-restore/stopped-store-on-several-machines.md)
- [One Read showed half of an atomic Write](bugs/entries-and-cells/a-read-showed-half-an-atomic-write.md)
- [One SIGTERM just after `tasuki upgrade` skipped the planned stop](bugs/operations/signal-after-upgrade.md)
- [One bad update in a large batch hung the leader](bugs/leader-stalls/one-bad-update-hung-the-leader.md)
- [One crash emptied a register while its standby was being reprogrammed](bugs/registers/crash-beside-reprogramming-empties-register.md)
- [One crash refilled a meter that had no standby](bugs/entries-and-cells/a-crash-refilled-a-meter-with-no-standby.md)
- [One damaged etcd disk of three kept the cluster from starting](bugs/store/damaged-etcd-disk.md)
- [One dead spine stopped a rack's traffic to itself](bugs/buffering/a-dead-spine-stopped-a-racks-own-traffic.md)
- [One deployment that lagged its backup made a restore forget every other's counts](bugs/stop-and-restore/a-restore-forgot-the-others-counts.md)
- [One deployment's flood took all of a node's buffer](bugs/overload/one-flood-took-all-of-a-buffer.md)
- [One flipped bit on one of etcd's disks lost acknowledged versions, or stopped the cluster](bugs/store/flipped-bit-on-one-etcd-disk.md)
- [One graph deposed the leader](bugs/leader-stalls/one-graph-deposed-the-leader.md)
- [One packet killed a shared switch](bugs/overload/one-packet-killed-a-shared-switch.md)
- [One stalled switch made its endpoint kill itself](bugs/overload/an-endpoint-killed-itself.md)
- [One tenant could fill etcd for good](bugs/leader-stalls/tenant-fills-the-store.md)
- [One tenant's idle counters slowed everyone's edits](bugs/counts/idle-counters-slow-every-edit.md)
- [One tenant's single flow dropped another's packets](bugs/overload/one-flow-dropped-other-tenants.md)
- [One tenant's unused registers filled the leader](bugs/leader-stalls/unused-registers-filled-the-leader.md)
- [One write to a large group killed the switches that ran it](bugs/overload/a-group-write-killed-switches.md)
- [Others' waves starved a flip, and got its release placed again](bugs/planner/waves-starved-a-flip.md)
- [Over P4Runtime, an entry for a masked key never matched](bugs/entries-and-cells/a-masked-key-never-matched.md)
- [Packet-ins expired while no leader fetched them](bugs/controllers/packet-ins-expire-between-two-terms.md)
- [Packet-ins on their way to a controller were lost uncounted](bugs/controllers/packet-ins-on-their-way-are-lost-uncounted.md)
- [Packet-ins waited behind compilations](bugs/controllers/packet-ins-waited-behind-compilations.md)
- [Packet-outs that repeated a field held up a neighbour's writes](bugs/leader-stalls/packet-outs-stalled-the-leader.md)
- [Packet-outs vanished when the leader changed](bugs/controllers/packet-outs-vanished-with-the-leader.md)
- [Packets that waited on a switch were passed by later ones](bugs/packet-order/a-fence-in-a-flip-reorders-a-flow.md)
- [Packets waited on a switch that had no way on, and were lost there](bugs/buffering/packets-waited-on-a-switch-with-no-way-on.md)
- [Packets were lost that were sent after a cut had healed](bugs/buffering/packets-were-lost-after-a-healing.md)
- [Placers took every core of a small machine, mostly in vain](bugs/planner/placers-took-every-core.md)
- [Reading a large register killed both its switches](bugs/registers/large-register-kills-switches.md)
- [Reading or setting many counters silenced the leader](bugs/leader-stalls/many-counters-silenced-the-leader.md)
- [Refusals were falsely proven](bugs/compiler-and-placer/false-proofs.md)
- [Repairs in quick succession kept an owner busy for 20 s](bugs/packet-order/many-resumes-kept-an-owner-busy.md)
- [Requests had no deadline](bugs/planner/requests-had-no-deadline.md)
- [Routes between the flip and the last copy were charged to nobody](bugs/planner/routes-on-early-copies-were-charged-to-nobody.md)
- [Setting the clock back froze the planner](bugs/planner/a-clock-set-back-froze-the-planner.md)
- [Several slow programs held a drain for minutes](bugs/overload/several-slow-programs-held-a-drain.md)
- [Several slow programs starved a neighbour](bugs/overload/several-slow-programs-starved-a-neighbour.md)
- [Short rows with wide keys filled the leader](bugs/leader-stalls/wide-keys-filled-the-leader.md)
- [Slow receipts kept stopping an owner, and excess slowed them](bugs/registers/slow-receipts-kept-stopping-an-owner.md)
- [Small messages swelled in the leader](bugs/leader-stalls/messages-swelled-in-the-leader.md)
- [Small rows of a table with a wide action filled shared switches](bugs/overload/padded-rows-filled-a-switch.md)
- [Stored counts aged unnoticed](bugs/counts/stored-counts-aged-unnoticed.md)
- [Tags ran out unchecked](bugs/planner/tags-ran-out-unchecked.md)
- [Ten versions during a pause broke every stream](bugs/controllers/a-long-pause-broke-every-stream.md)
- [Tenants' names reached the operator's terminal raw](bugs/access/names-steered-the-terminal.md)
- [The ICMP for a grown packet went to another that ended alike](bugs/overload/icmp-went-to-a-packet-that-ended-alike.md)
- [The backup of a lost store replaced the good one](bugs/stop-and-restore/empty-store-replaced-a-backup.md)
- [The cache of detours made up an excuse](bugs/planner/the-cache-of-detours-made-up-an-excuse.md)
- [The check of paths took an empty copy for a path](bugs/commands/the-paths-check-took-an-empty-copy-for-a-path.md)
- [The counts of a switch that stayed dead were lost unreported](bugs/counts/a-dead-switchs-counts-were-lost-unreported.md)
- [The counts of deleted rows grew until one read deposed the leader](bugs/leader-stalls/deleted-rows-counts-deposed-the-leader.md)
- [The drain of a dead switch never ended if an edit needed it](bugs/planner/the-drain-of-a-dead-switch-never-ended.md)
- [The end of a term denied the primary's write](bugs/controllers/a-terms-end-denied-the-primarys-write.md)
- [The end of one drain put another's switch back in service](bugs/planner/a-granted-switch-was-recalled.md)
- [The first drop at a cut was counted late](bugs/counts/the-first-drop-at-a-cut-is-counted-late.md)
- [The packet-ins that a term held as it ended were lost](bugs/controllers/a-term-ends-with-packet-ins-in-hand.md)
- [The packets of a row with an empty group took another row](bugs/entries-and-cells/an-empty-group-fell-to-another-row.md)
- [The page rounded keys and arguments beyond 53 bits](bugs/commands/the-page-rounded-wide-values.md)
- [The plain split timed out sooner](bugs/compiler-and-placer/the-plain-split-timed-out-sooner.md)
- [The rates of rows that were not taken filled a direct meter](bugs/entries-and-cells/rates-of-untaken-rows-filled-a-meter.md)
- [The register writes of excess starved a link](bugs/registers/register-writes-of-excess-starved-a-link.md)
- [The rest of a repeated P4Runtime call went to a later deployment of the same name](bugs/repeated-requests/the-rest-of-a-repeat-went-to-a-successor.md)
- [The status showed an MTU that did not pass](bugs/overload/the-status-showed-an-mtu-that-did-not-pass.md)
- [Through `tasuki connect`, a large batch with one error got no answer](bugs/controllers/a-relay-dropped-a-large-status.md)
- [Traffic within its demand was shed for a queue that was draining](bugs/overload/a-stalls-backlog-was-shed.md)
- [Two Writes left a state that neither order gives](bugs/entries-and-cells/two-writes-left-a-mixed-state.md)
- [Two Writes still left a mixed state if the leader died](bugs/entries-and-cells/two-writes-mixed-at-a-change-of-leader.md)
- [Two banks and a write passed a table's size](bugs/entries-and-cells/two-banks-passed-a-tables-size.md)
- [Two signals at once skipped the planned stop, and `tasuki up` exited with 0](bugs/stop-and-restore/two-signals-skipped-the-stop.md)
- [Two spare copies waited for each other's switch](bugs/planner/two-spares-waited-for-each-other.md)
- [Two tests failed now and then, since they began too early](bugs/commands/two-tests-began-too-early.md)
- [Two writes of cells alone mixed at a change of leader](bugs/entries-and-cells/writes-of-cells-alone-mixed.md)
- [Undoing an edit that never served emptied the registers](bugs/entries-and-cells/undo-empties-registers.md)
- [Unreported copies cancelled a crash's losses](bugs/counts/copies-hid-a-crashs-losses.md)
- [Updates that came to nothing silenced the leader](bugs/leader-stalls/a-failed-write-silenced-the-leader.md)
- [VERIFY_AND_COMMIT ran the new pipeline on the old registers](bugs/entries-and-cells/a-commit-ran-on-the-old-registers.md)
- [What served was not rebuilt behind a stuck edit](bugs/planner/what-served-waited-for-a-stalled-edit.md)
- [What was sent between a stop and a deployment's new routes was counted against nobody](bugs/counts/drops-before-a-start-had-no-owner.md)
- [While `tasuki up` still counted as starting, one signal or one death lost every register](bugs/stop-and-restore/a-signal-during-the-start-lost-registers.md)
- [Wide digests held up the leader](bugs/leader-stalls/wide-digests-stalled-the-leader.md)
- [With `copies: 1`, one crash emptied a register](bugs/registers/one-copy-crash-emptied-registers.md)
- [With no leader, a rack's restart held up the flows between other racks](bugs/packet-order/a-racks-restart-held-up-other-flows.md)
- [With no leader, a short pause ended a register's replication](bugs/registers/a-short-pause-ended-replication.md)
- [With no leader, one dead relay ended a register's replication](bugs/registers/a-dead-relay-ended-replication.md)
- [With no leader, the crash of an owner's domain stopped every flow](bugs/registers/the-crash-of-an-owners-domain-stops-its-flows.md)
- [With no secret, HTTP/2 frames killed a node or silenced the leader](bugs/leader-stalls/http2-frames-stopped-the-loop.md)
- [With no token, pipelined requests filled an orchestrator](bugs/leader-stalls/pipelined-requests-filled-the-leader.md)
- [Workers saw no switch as down](bugs/planner/workers-saw-no-switch-as-down.md)
- [Writes of empty replicas deposed the leader](bugs/leader-stalls/writes-of-empty-replicas-deposed-the-leader.md)
- [`VERIFY_AND_COMMIT` wiped what its own version had counted](bugs/entries-and-cells/a-commit-wiped-its-own-counts.md)
- [`VERIFY_AND_SAVE` and `COMMIT` kept registers and counters](bugs/entries-and-cells/a-saved-config-kept-the-old-state.md)
- [`apply --force` did not heal a damaged split or bank](bugs/commands/apply-does-not-heal.md)
- [`plan` hid changes of meters and digests, and `rollout diff` called kept rows removed](bugs/commands/plan-and-diff-misreported-meters-digests-and-kept-rows.md)
- [`plan` said "no change" of a preset of 0 that emptied a register](bugs/commands/plan-hid-a-preset-of-0.md)
- [`plan` said "no change" of another `fan_out` or P4Info](bugs/commands/plan-hid-fan-out-and-p4info.md)
- [`plan` said "no change" of edits that changed packets, or failed on a sound file](bugs/commands/plan-hides-changes.md)
- [`registers` and `trace` read a register as empty behind a held edit](bugs/entries-and-cells/registers-read-empty-behind-held-edit.md)
- [`store backup` and `store restore` gave up at the first time-out](bugs/stop-and-restore/store-commands-gave-up-at-once.md)
- [`tasuki node start` found no cluster as an upgrade began](bugs/operations/node-start-found-no-cluster-in-an-upgrade.md)
- [`trace` called a delivered multicast dropped](bugs/commands/trace-of-a-multicast.md)
- [`trace` called a packet red that was green](bugs/commands/trace-clock.md)
- [Keep_entries changed which of two equal rows wins](bugs/entries-and-cells/kept-rows-changed-their-order.md)
