# Where the documents allowed less than was promised

A review of 6951e5d held the documents against [the list of promises](../../benchmarks/promises/promise-list.md). These are the places where they allowed less, with
the commits that brought each in. *After* says whether the words came in answer to a failing run. None of them changes what is promised.
This is how things stood then: each bug's own file says what became of it.

| id | weakens | the documents allow | commit | after | judgement |
|---|---|---|---|---|---|
| X1 | P39 | A buffered packet that had a path is lost if it is half processed, or its port has moved, and the deployment flips. | 9fe76af, c34ff3e, e3841cb | partly | **Bug.** The old build can finish it. c34ff3e only changed the reason under which it is counted. |
| X2 | P39 | So is one whose switch is left out for silence, or has no way on but through an endpoint. | 19a1814 | yes | **Bug** for the first: the switch still has it. The second follows from the input formats. |
| X3 | P39 | So is one beyond 128 MB, or when a leader cannot lay routes in 20 s. | 42de312, 19a1814 | yes | Some bound is unavoidable. A leader's slowness is not. |
| X4 | P39, P41 | After 60 s of silence nothing is buffered, so flows drop until the next flip after the switch's return. | 19a1814 | yes | **Bug** where the flow has a path again. |
| X5 | P39 | With every copy lost, drops go on until routes are live, up to 5 s after a copy is loaded. | a7fa19b | yes | **Bug** beyond 1 s: they could be buffered. |
| X6 | P42 | Packets sent to a dead endpoint, or that die with it and its switch, are not counted. | c33687d, 68ca1b9 | yes | Unavoidable. |
| X7 | P42 | `switch_failure` is too high by a rack's traffic, a copier's output, or 127 for each train. | 68ca1b9, cec0358, 55d4445 | partly | The interfaces allow it. |
| X8 | P42 | A restarted endpoint counts a tenant's packets as `unknown_vni`, for the operator only. So with `endpoint_overload` beyond 128 ports. | 8f540f2, 22fcdfe | yes; no | **Bug:** the tenant's `drops` are too low. Counts by VNI would do. |
| X9 | P42 | Several lost copies count once. A stashed clone that is lost counts as `program`. Packet-ins on their way are lost uncounted. | b643b09, replication, controllers | yes; no; no | The first is unavoidable. The second is a **false reason**. The third is fixable. |
| X10 | P44 | Counts are withheld with 503 for up to 15 s for each cause, and then shown stale. They are late while any node is out of reach. | 1693200, 42a3410, 4bfef20 | yes | Unavoidable for a node that is out of reach. To show stale counts as fresh is **fixable**. |
| X11 | P38, P48 | A tenant that sends its demand to other ports, or in one flow, makes *anyone's* packets drop. | 22fcdfe | no | **Bug:** police by pair, or charge the sender. |
| X12 | P38 | A short machine sheds traffic within demand. At 3 Mpps 1% is lost with no node failed. | 22fcdfe, b7ede10, results | yes | Unavoidable without cores. The `link_overload` was never traced. |
| X13 | P38 | An upgrade loses what a rack's hosts send, uncounted, and cuts off a rack with one switch. | changing-the-fabric | no | **Bug:** sockets can be handed on. The input formats let only an operator allow such drops. |
| X14 | P38 | A restore stops traffic for seconds, and empties registers. | operating | no | Fixable for deployments that do not differ. |
| X15 | P33, P8 | A refused version may leave other deployments moved. | 7af5e55 | no | Harmless while P32 holds. |
| X16 | P88 | An acknowledged rollout can wait for good on full links. | 2170dd9 | yes | **Bug:** reserve the detour, or refuse. |
| X17 | P52 | A drain stays `blocked` though placing afresh would leave room, or for a paused edit even with drops allowed. | 5530766, c52adad | yes; no | The first is a **bug**: it is one of the failures that Tasuki is meant to prevent. The second says why. |
| X18 | P55 | Registers are emptied while their holder lives, if it is cut off. In a partition both holders run. | ff064c3, 5064d38 | yes; no | A choice between P39 and P55, and reported. |
| X19 | P55 | A flow is reordered for up to 15 s after its switches are back. | 19a1814, promise-check | yes | **Bug:** a packet misses its flow's earlier writes. 7 of the last 10 runs fail on it. |
| X20 | P16, P60 | `live_version` stands still, and writes get 503, while a rack and its switches are out of reach. | 5064d38, ff064c3, entries | no; yes | Unavoidable while they may be running. A **bug** once the rack is known to be dead, and one switch is enough to cause it. |
| X21 | P38, P61 | A packet over 30 s on its way is dropped as `too_late`, though buffering has no bound. | 8aa19db | no | Fixable: keep rows while packets are buffered. |
| X22 | P90 | On SQLite a paused leader can block all others for good. | operating; test moved to etcd in 5ddb7ea | yes | Inherent in its lock; `up` could refuse several orchestrators on it. |
| X23 | P30, P91 | After a takeover there is no second copy until a leader comes. A paused deployment may find no room to rebuild. | 2ca4716, 9b3e021 | not said | The first is unavoidable. In the second, a waiting version goes before the one that serves: **fixable**. |
| X24 | P58 | A crash loses all that a switch's counters had counted since it was last reprogrammed or idle. | promises, controllers | no | Fixable: save them now and then. It is not reported. |
