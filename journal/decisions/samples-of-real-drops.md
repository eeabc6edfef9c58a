# Showing a tenant the packets that were really dropped

**The problem.** `trace` says what would happen to a packet that the user thinks of. "Why are my packets dropped?" needs the
packets themselves. But a program's verdict is carried to its last segment, and by then earlier segments have put
their values in the packet's headers. The switch that drops a frame cannot say what it was.

| option | why not |
|---|---|
| Show the frame as the dropping switch has it. | Its addresses may be someone's next-hop id. That misleads, and the source cannot be run on it. |
| Tap the rack's uplinks, and run each frame through the reference interpreter. | It needs no change to the datapath. But it shows what *would* be dropped, so it is wrong for meters and registers, and it pays for an interpreted run of every packet that passes. |
| Match the dropped frame to the entering one by its last bytes. | Short packets end in their headers, and test traffic has one payload. |
| Give sampled packets an id. | It adds bytes, which are the user's budget. |
| **Digests, joined backwards.** | Chosen. |

For a moment, each segment's rule copies what it takes and gives to one more outlet of the packet loop. The switch keeps
8-byte digests, and the first segment's also keeps its frames. A worker follows each drop back from digest to digest, and only the
few that are shown are run through the source. None of the losers was built.

**What it costs.** A rule that is not sampled pays a test of one flag. Sampling ends by itself after a megabyte at the first
segment, so a tenant that follows its drops at any rate gives a switch's Python some thousands of frames a second.
A drop that is rarer than that takes some seconds to be seen.

**A near miss.** The first version turned sampling on by setting a rule again. That would have reopened an entry that had
been closed, in the middle of a flip. The flag is now set on whatever rule there is, and cannot change where a packet goes.
