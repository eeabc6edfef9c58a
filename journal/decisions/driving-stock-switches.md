# Drive a stock switch as a cache of the packet loop

## The problem

[The linker](linking-for-stock-switches.md) could make a program for `simple_switch_grpc`, but nothing drove such a switch. Tasuki's forwarding protocol needs more than
a stock switch has: messages in order with packets, holds while a register moves, buffers, and rows with ranges of revisions.
A prototype ran edits and drains by mirroring whole generations into tables, and holding packets at the edge. It needed three messages of its own, read the machine's
private state, ignored writes and counters, and once left a tenant down for good after its register's owner was killed.

## The design

An agent runs the ordinary `Device`, `Node` and `NodeMachine`. Its packet loop is the reference `PacketLoop`, of which **the switch is a cache**: it takes over an entry whose
rule only runs or forwards, and gives every other packet to the agent. So holds, buffers, resumed packets and hand-overs are the machine's as ever.
No message and no state of the forwarding protocol changed, and the leader knows only that such a fabric rides out no outage.
That is why no new model was written.

| what had to be true | how |
|---|---|
| A packet that went by the agent is not overtaken. | The switch numbers such packets for each tag, and opens an entry only if the order names the last number. |
| A message follows the packets before it. | It waits for a marker on the cable. Probes are markers too, so they test the cable and the switch. |
| A packet follows the `commit` before it. | One that no rule expects waits at the agent until the session is behind a later marker. |
| One revision for each packet | The link header has the revision, and each table gets two more keys: the replica, and a range of revisions. |
| Counts and cells are final at a close. | A frame goes through every egress queue first. |
| Hand-overs, reports and queries need no change. | The agent copies the switch's state into the engine's own cells, counters and rings. |

## The options

| question | option | outcome |
|---|---|---|
| where packets wait | at the edge | The prototype's. It deadlocked with resumed packets, and could not buffer. |
| | at the agent, by packet-in | Chosen. |
| which parser runs | the sender names the slot | The linker's first design. A parsed packet cannot be given back untouched, since its carried headers are gone. |
| | the parser reads a register | Built first. **BMv2 loads parsers before registers**, so the JSON is invalid. It still answers the load with OK, and crashes on the first packet. |
| | look up, and resubmit | Chosen. BMv2 takes a resubmitted packet next, so it stays in order. Relays make one pass. |
| writes | each segment linked twice, and a flip for each batch | Not built. The leader's feeds assume that any revision from a floor can be looked up, so it needed another leader. |
| | ranges of revisions in the key | Chosen. Every table becomes a linear search, and takes a second lookup. |
| state | P4Runtime's registers and counters | A message for each cell: 0.4 s for the firewall's 131,072, in the prototype. Older switches lack registers, and bytes include the tag. |
| | one array of 4,096-bit words, read by frames | Chosen. Those cells are 32 frames, at 0.4 ms each with grpcio. Bytes are exact. |
| calls to the switch | asynchronous | Not built. The machine closes an entry in the turn in which it released that entry's packets, so every such step would need a wait. |
| | blocking | Chosen. A stalled switch silences its agent, which is what the neighbours should see. A backlog goes 2 KB a turn, so that probes are answered. |
| fabrics with both kinds of switch | | Not built, and refused. Every drain and detour would have to know which switches a deployment may cross. |

## What cost processor time

The examples' 32 switches and their agents, on three shared cores, by the processes' own clocks over 4 s. Each figure is from one run.

| | packets a second | switches | agents |
|---|---|---|---|
| every link of a route probed four times a second | 200 | 0.88 cores | 1.62 |
| only links that have carried packets | 300 | 0.97 | 1.60 |
| the stream on `h2` with no thread, instead of grpcio | 300 | 0.77 | 0.87 |
| the same, with next to no traffic | 1 | 0.20 | 0.36 |
| the same | 600 | 0.95 | 0.87 |

With grpcio, two thirds of an agent's time was in its threads. On those three cores that starved the loaders, and an edit of tables took 21 s instead of 2.

## Wrong guesses

- That losing a link costs about 1.3 s of packets. With a full machine the fence time is four times as long, and 475 packets of 100 a second were lost.
  Now a silent link's packets go to the agent, as they wait in an outbox on the emulator. Such faults then lost 11 to 62.
- That a `ping` could skip the cable. The leader then took a cut link for a good one.
- That 170 packets were lost uncounted after a pause. The test's own socket had overflowed, when the buffered ones came at once.
- That uvloop reports a socket that has been reset. It stops watching it, and the next `add_writer` raises. The first run with faults found that, and the agent now has its own `epoll`.
- That the agent could keep its counters beyond a crash, as a switch does. They lag the switch's, so the leader took stale counts for final.

## A cut cable, and a late switch

Both look like silence to the agent that probes. Three stalls came from taking one for the other.

| stall | cause | mend |
|---|---|---|
| An edit waited for cut cables. | A silent neighbour whose process had been seen running in the last 3 s got up to 54 s. On a busy machine an agent often is. Four cut links were fenced over 7 s in one run, and an edit had waited over 20 s in others. | The receiver decides: probes keep coming and their markers do not, although both switches answer their agents. |
| Healthy switches were fenced when short of cores. | An agent sleeps while it waits for its switch, and a sleeping process gets no patience. This is from reading the code: no run on BMv2 below fenced one, with the mend or without. | The process probe reports the switch's state for a sleeping agent. That needs its process id, which only a Unix socket gives. |
| A fabric short of cores collapsed. | A link was silent after 150 ms. Its packets then went by the agent, 2 KB a turn, and its entries stayed off the switch for as long as it had a backlog. That made answers later still. | A link is given three times its slowest recent answer, up to the fence time. A real failure on such a machine then loses packets for up to 0.9 s, and not 0.15 s. |

The first guess for the collapse was wrong: that probes, repeated every 50 ms, flooded a late switch. They now back off to 0.4 s, and wait for the sender's own switch, and that alone changed nothing.
A log of each session's queues showed short backlogs, and links that went silent and back all the time.

`benchmarks.stock --pps 1000 --seconds 40 --edits 5 --seed 1`, on two cores of a machine with a load of 50 to 105. Each row is one run, and they were not simultaneous but for the first two.

| | outcome |
|---|---|
| before | The third edit was not live after 3 minutes. |
| with the back-off and the first two mends | The same. |
| the same again | The third edit took 58 s. After 100 s, 18,457 of 94,018 packets that had entered were delivered, and 56,699 waited. |
| with the third mend too | Five edits took 8.1 s at the median and 13.1 s at most. Of 47,738 packets 2,765 were lost: 2,554 shed as `fabric_overload`, and 211 not counted by the end, as a switch's queue drops are not. |

The third mend was held back at first. With it, six of 37 tests of `tests/stock_agent` had failed, on two cores and at a load of 120, with three or six fabrics at once. One of those failed without any mend too.
It was merged after this comparison of `benchmarks.stock --seconds 40 --edits 5`, with seeds 1 to 3. On four cores the two took turns. On two they ran side by side, and swapped cores.

| cores | packets a second | third mend | slowest of five edits | lost |
|---|---|---|---|---|
| 4 | 1,000 | without | 10.1, 11.5, 33.8 s | 947, 1,930, 2,713, all as `fabric_overload` |
| | | with | 2.2, 4.9, 4.2 s | 0, 106, 0 |
| 2 | 400 | without | Only 1, 3 and 2 edits were live when the runs were ended, after 140 s. | not counted |
| | | with | 9.3, 12.2, 11.9 s | 0, 0, 0 |
| 2 | 1,000 | either | Neither had finished after 170 s, in two runs each. A test shared the cores of the first. | not counted |

So the mend takes away the collapse below the cores' capacity, and adds no capacity.

## A table that is full of old rows

A switch keeps replaced rows for 30 s, for packets on their way. The emulator has gigabytes for them. A stock table of four rows has room for 268, which one writer fills in seconds.
A rollout test on BMv2 failed now and then, and more often on an idle machine, where it wrote faster. There were five faults, each hidden by the one before.

| fault | cause | mend |
|---|---|---|
| The agent ended, and so did each later host's. | A feed ran out of room halfway. Its repeat applied the earlier revisions again, which ended a row before it had begun. BMv2 refuses such a range. | A replica's `through` follows each record, on both kinds of switch. |
| The writes would then wait for ever. | What a host had applied before it failed never went live, so the floor could not pass it. And a floor reached a switch only at the end of a feed that succeeded. | A failed host is sent a feed with no records, with how far it has come and the floor. |
| Or until a log was worth compacting, and at least 30 s. | The floor rose only by age, and only for enough garbage. | While a host fails, any garbage will do, and the history is forgotten early by new routes, as a large one is. |
| An edit of the entries alone, soon after many writes, stopped all writes. | The two versions' rows share a table. The new routes could not catch up, and pending routes kept the log from being compacted. | Routes that fail to catch up hold no floor back, and start afresh once it has risen. That takes the 30 s, since routes cannot be replaced meanwhile. |
| Each round took 9 s in the simulator. | A failed feed is repeated ever more seldom, up to every 4 s. | Progress, or a new floor, ends that wait. |

To skip the applied revisions in the agent alone would have mended only the first. To give each version a room of its own would have doubled every table, and still failed where the new version has more rows.
To publish the floor before a feed's records also worked, but added a step to every feed with a new floor.

On BMv2, with the first three mends, one writer made 1,060 writes in 58 s, through three edits, two drains, a kill and a pause. Its longest wait was 1.5 s. The last two faults were seen, and their mends tested, only in the simulator.

## Results

The 16 real programs were submitted with two sets of entries each, to a lab of 14 switches. Six are refused. One of the other ten has no recorded packets.
The nine had up to four segments, and none of their 4,055 packets differed from what the unsplit program had made of it.

Later the ten were cut at random into two to six segments, linked, and run on one `simple_switch_grpc`, with both sets of entries and up to 64 packets each.
All 20 gave the same packets as the unsplit program on `simple_switch`, in any order. That held again, with other cuts, just before 0.7.0. Three of the ten run only because their clones have no session, and are left out.

`benchmarks.stock` runs the three examples and a writer on 32 switches, with a drain after every tenth edit. The faults are kills and pauses of switches and agents, and kills of the leader.
These are all its finished runs, on a machine that others also used. Those above apart, none mixed a packet, lost one uncounted, or left a tenant down.

| cores | packets a second | seconds | edits | writes | faults | packets | lost |
|---|---|---|---|---|---|---|---|
| 7 | 1,000 | 300 | 50 | 537 | 0 | 300,296 | 0 |
| 3 | 500 | 303 | 50 | 485 | 0 | 151,141 | 0 |
| 3 | 1,000 | 300 | 50 | 360 | 0 | 299,945 | 4,450. The cores were too few: 4,144 were shed as `fabric_overload`, and one edit took 38 s. |
| 3 | 1,000, of which 300 were declared | 302 | 50 | 425 | 0 | 301,448 | 7,494, all as `over_demand`. The benchmark now declares what it sends. |
| 7 | 1,000 | 150 | 30 | 233 | 30 | 150,214 | 2,353, of which 1,903 had no path. Three losses of registers were reported. |
| 3 | 300 | 64 | 15 | 71 | 15 | 19,236 | 733, of which 565 had no path. One loss of registers was reported. |
| 6 | 1,000 | 300 | 50 | 533 | 0 | 300,264 | 0. With leases, and the first two mends above. The machine's load was 60 to 78. |
| 6 | 500 | 90 | 15 | 138 | 15 | 45,227 | 1,699, of which 1,597 had no path. Two losses of registers were reported. The same code. |
| 4 | 500 | 122 | 15 | 74 | 15 | 61,741 | 840, of which 483 had no path. One loss of registers was reported. With all three mends, as is the next row. |
| 9 | 1,000 | 300 | 50 | 392 | 0 | 300,404 | **162**, all as `fabric_overload`. Others used those cores too. Not traced. Edits took 0.7 s at the median, and 3.5 s at most. |

Another such run of 50 edits, on four cores that the test suite shared, was ended after seven minutes with an edit still under way. It kept no record of how far it had come.

With faults, a lost packet also makes its flow's count slip, so those runs cannot show that no write was lost in silence. `tests/stock_agent` checks that for one fault at a time.

## Left to do

- A start commits routes that were made while some agents were still away, although they are back by then. Two packets were dropped as `no_path` that way, behind their register, before the next routes came.
- A drop in a switch's queue is counted only when its generation closes. Markers could carry each link's counts.
- Multicast and clones, by BMv2's replication engine. Five of the 16 real programs are refused for multicast alone.
- Links that pad short frames. The header has no byte left for the padding's length.
