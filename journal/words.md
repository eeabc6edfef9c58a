# Words of the code and the journal

The [glossary](../docs/reference/glossary.md) has the words that a user meets. Older entries have [words that the code has dropped](decisions/the-fields-words.md).

## The fabric

| word | meaning |
|---|---|
| train | Datagrams of one size that cross the kernel as one. |
| risk group | What one failure takes out: a switch, a domain, or a machine with its switches and endpoints. |
| draft | The segments that an edit is expected to have. Its switches begin to load them before the compiler has finished. |
| hold-down | The time for which new routes keep off a link that has just broken. |

## Splitting and placing

| word | meaning |
|---|---|
| scrap | The free room of a switch that is partly taken. |
| cornered | Said of a segment that a drain would leave with fewer than its `min_copies`. |
| carve | To cut a segment into pieces that fit scraps, [on a crowded fabric](../docs/design/placement.md#on-a-crowded-fabric). |
| room | Bits of a tenant's frame that nothing will read again, in which values cross a cut for free. |
| backbone | The few switches that any deployment's routes may cross. |
| pool | The switches that no route crosses, which can be reprogrammed at once. |
| bypass | A next hop that a switch takes by itself when its usual neighbour dies. |
| gate, of placements | The check that every placement must pass before it is stored. |
| preemption | A placement that takes room from other deployments, which then move. |
| forecast | What `tasuki plan` or a dry run answers: which switches a change would touch, and how long it would take. |
| schedule | The routes by which the last rehearsal got every unfinished rollout through. It is stored, and the planner falls back on it. |
| candidate | A release that has passed the gate, and holds its room while a worker rehearses its rollout. |

## Rolling out

| word | meaning |
|---|---|
| at rest | No rollout that can finish is under way, and no detour that can end. A lack of room is final only then. |
| release | A version with one split and one placement. Moving a copy makes a new release of the same version. |
| inheritance | The registers, counters and entries that a new version takes over from the version that serves. |
| trial | Loading a new version, or running packets through it, before it meets traffic. |
| draft, of the state | A copy that a decision edits, and that is then stored or thrown away. |
| invitation | A silent endpoint's share of new routes, which its switches hand it when it answers. |
| turn | The rank of some resumed packets at their port. Older packets have a lower one. |
| barrier | A message that follows a group's packets to their ports, and is answered from there. |
| sweep | A leader's order to a node to drop the packets that it has buffered for 14 s. |
| fence | To cut a node or a leader off, so that nothing more that it does has any effect. |
| transfer | A VNI's passing from one deployment to another at a rack. |
| stray | A datagram that reaches an endpoint before that knows of its port. |

## Registers

| word | meaning |
|---|---|
| stream | A route between two holders, for cells and receipts. |
| witness | The holders' second stream, by way of the arbiter. |
| term, of a register | A time in which the same holders keep it, either paired, or one of them with the arbiter. It is a generation and a **round**. |
| stamp | How new a copy of a register is: its term, and a serial number. |
| snapshot, of a register | A copy's stamp, cells and marks, and the ids of the controllers' writes in it. |
| gate, of a register | Where the packets that a holder has run wait for a **receipt**, the other holder's word that it has their writes. |
| keeper | An earlier holder or arbiter, which keeps its cells or its vote until the new holders have confirmed theirs. |
| lane | One ECMP path of one port in one generation. All of a flow's packets take the same lane. |
| window | How many packets a lane may have in the fabric while its probes come back late. The rest wait at its rack. |
| mark | A packet's lane, and its number there. A register drops a packet as `overtaken` if it has met a higher mark that may be of the same flow. |

## Running a cluster

| word | meaning |
|---|---|
| worker | A process to which the leader hands slow work: splitting, placing, rehearsing and routing. |
| config, report | What the leader tells a node to hold, and what the node says that it holds and has counted. |

## Others

| word | meaning |
|---|---|
| admin state | Whether a switch is in service, draining, being reprogrammed or drained. |
| run state | Whether a deployment is running, or where it is in a stop or a start: closing, saving, stopped, starting or opening. |
| listener | A P4Runtime role for which the nodes keep packet-ins and digests. Its **cursor** says how far it has read in a node's queue. A `tasuki connect` gets them in **parcels**, which it acknowledges. |
| sealed queue | A queue of packet-ins or digests that its node keeps only until the store has it. |
| decider | A carried value of a few bits, such as which action ran, that says which other values this packet carries. |
| relocate | To move buffered packets off a draining switch, to wait on another. |
| counter epoch | The time since a version last cleared a deployment's counters. Its counts are kept apart from earlier ones. |
| severed | Of a silent node: probes show that no node in reach gets through to it either. |
