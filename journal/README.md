# The journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice.
Each names the commits that hold the designs which lost, where they were built. Most figures here were taken
while the machine was shared, and rank options rather than measure the system. For that, see
[docs/results.md](../docs/results.md), which also says what `check_live.py` is. Older entries keep the words and
file names of their day: *parking* a packet is now buffering it, and *tidying* is garbage collection.

**The first version** that did the main job is commit `b85342e`. Later ones are measured against it in
[where-an-edits-time-goes.md](where-an-edits-time-goes.md).

## Programs and splits

- [A model that is smaller than BMv2's JSON](program-model.md)
- [Holding the interpreter against simple_switch](agreeing-with-simple-switch.md)
- [A frame that stays as it arrived](a-frame-that-stays-as-it-arrived.md)
- [Searching for splits](searching-for-splits.md)
- [Cutting by flows](cutting-by-flows.md)
- [Carrying less than whole fields](carrying-less.md)
- [Any value in any room](any-value-in-any-room.md)
- [The plain split, and a search that cannot get worse](the-plain-split.md)
- [Committing edits, cut by cut](committing-edits.md)
- [Packing stages, and proving optima](packing-stages.md)
- [Starting an edit from the last split](edits-from-the-last-split.md)
- [A second generator, as a guard against overfitting](a-second-generator.md)
- [Families of programs, and a fuzzer that reshapes packets](families-of-programs.md)
- [A family nobody had seen](a-family-nobody-had-seen.md)
- [What sixty thousand random splits found](sixty-thousand-splits.md)
- [Copies and passes](copies-and-passes.md)
- [Meters as registers](meters-as-registers.md)
- [Digests, idle time-outs, direct meters and queues](externs-on-demand.md)

## Placement

- [Choosing hosts](choosing-hosts.md)
- [Making room, and fabrics where everything is known to fit](making-room.md)
- [Backups that survive any one failure, on few switches](backup-routes.md)
- [What creeps over a day of edits](what-creeps.md)
- [A whole workload by the deadline](a-plan-by-the-deadline.md)

## Rollout

- [One mechanism for every change: generations that close in-band](one-mechanism-for-every-change.md)
- [One state machine for the leader](one-reconciler.md)
- [Acknowledging only what can finish](rehearsing-a-rollout.md)
- [How the planner orders a rollout](planning-rollouts.md)
- [One round trip for each step of a rollout](one-write-for-each-step.md)
- [Keeping a flow in order across a flip](order-across-a-flip.md)
- [What a pause holds back](pausing-a-rollout.md)
- [One revision for each packet: writes to entries](one-revision-for-each-packet.md)
- [Where an edit's time goes](where-an-edits-time-goes.md)
- [An edit in two seconds](an-edit-in-two-seconds.md)
- [A leader that only decides](a-leader-that-only-decides.md)
- [A busy leader on tight links](busy-and-tight.md)

## Failures

- [What the simulator found](what-the-simulator-found.md)
- [Parking packets at a dead end](parking-at-a-dead-end.md)
- [Taking back a switch that was only paused](taking-back-a-paused-switch.md)
- [An endpoint that comes back](a-returning-endpoint.md)
- [What the promise check found](what-the-promise-check-found.md)
- [A stricter promise check](a-stricter-promise-check.md)
- [Counting a crash's losses within 5 s](repairing-in-time.md)
- [A control plane that shares its cores with 1,600 nodes](a-starved-control-plane.md)
- [Counting at the dead links](counting-at-the-dead-links.md)
- [Counting losses when the witnesses die too](counting-what-nobody-saw.md)
- [Was it still in flight?](was-it-still-in-flight.md)
- [Telling a slow neighbour from a dead one](slow-or-dead.md)
- [Noticing a silent node without spending the machine on it](probing-idle-nodes.md)
- [Election, fencing and timeouts from one key](one-chain-of-writes.md)
- [A store member that returns with an old or an empty disk](a-store-member-with-an-old-disk.md)
- [What fills the store](what-fills-the-store.md)

## The emulator

- [Running segments fast](packet-engine.md)
- [Machine code for segments, and lookups in full tables](machine-code.md)
- [Bounding the work for one packet, and ending a switch that hangs](work-for-one-packet.md)
- [When a node wakes up](batching.md)
- [Taking Python off the packet's path](datapath.md)
- [Reading trains, and still counting every datagram](trains.md)
- [Who loses when there is too much traffic](excess-and-overload.md)
- [Kestrel under its real load](line-rate.md)
- [Loading a large bank while the switch forwards](loading-a-bank.md)
- [What a switch process weighs](memory-of-a-switch.md)
- [Starting 1,600 processes](starting-1600-processes.md)
- [Measuring with real TCP](measuring-with-real-tcp.md)

## What people touch

- [Tenants, and what fuzzing the API found](api-security.md)
- [Closing the doors to a machine's other users](other-users.md)
- [One tenant must not slow another](fair-shares.md)
- [A planned stop, and what a restore is](a-planned-stop.md)
- [Changing the fabric while it carries traffic](changing-the-fabric.md)
- [A rolling upgrade](a-rolling-upgrade.md)
- [Rotating secrets without an outage](rotating-secrets.md)
- [A deployment as one P4Runtime switch](one-big-switch.md)
- [What a poll costs the leader](api-polling.md)
- [How far `plan`, `drain --dry-run` and `trace` can be believed](dry-runs.md)
- [A trace that speaks of the source](tracing-the-source.md)
- [Showing a tenant the packets that were really dropped](samples-of-real-drops.md)
- [A live map of 1,200 switches](a-map-of-1200-switches.md)
- [Fabrics nobody had seen](fabrics-nobody-had-seen.md)
