# Trying an edit's segments side by side

**Problem.** In a program from p4c, a new table often reads a value that had died. Every cut on the way must then carry it, and every segment changes. Each was written, parsed and compiled on trial in turn,
which outlasted the outage that the draft had begun.

21 edits of tables in six chains of 150 to 400 tables had this profile. No function had more than a sixteenth by itself.

| share of a worker's time | |
|---|---|
| lowering and pricing the whole program | 24% |
| laying out cuts, to measure the search's splits | 15%, and 29% with 18 segments |
| the rest of the search | 16% |
| writing segments | 8% |
| trial loads, with banks | 29% |

**Chosen.** Forks of the worker write and try the new segments, and send back the compiled images for the banks. The worker does a share itself, and whatever a fork fails to deliver. So no result, refusal or limit changes.

| processor seconds, serial and then in eight processes | the worker's own, to the draft | the worker's own, to the end | all processes |
|---|---|---|---|
| 4 of 5 segments | 2.1, 2.0 | 3.1, 2.3 | 3.1, 3.5 |
| 6 of 6, two edits | 1.6, 1.2; 1.3, 1.2 | 2.7, 1.5; 2.3, 1.4 | 2.7, 2.8; 2.3, 2.8 |
| 18 of 18, two edits | 2.5, 2.4; 2.3, 2.1 | 5.0, 2.8; 5.0, 2.7 | 5.0, 6.6; 5.0, 6.4 |

The segments were the same to the byte. The worker's own time is the least that an edit can take, with cores to spare. **It is not a measured latency**: on three cores that others shared, the clock showed 4.9 s falling to 3.6 to 4.7 s for 18 segments.
With two or three segments forks cost a tenth more, and save only time that the outage hides. First versions come in crowds that fill the cores, and do not fork.

**The goals are missed.** An edit of a chain still reaches its draft after 0.4 to 2.7 s, where a median of 1.4 s to live leaves 0.25 s.

| not built | why |
|---|---|
| Trials in the pool's other workers | They would need a round trip through the leader's thread for each segment, and the judge of a split needs each verdict before it can fall back on the plain split. |
| One cache of conditions for all cuts, which take half of a layout | Gates are ordered by when they were made. A segment's text would depend on what later cuts had asked, so edits would change more segments. |
| Cuts laid out side by side | Each needs the demand of the next. |
| Keeping the segments between a new value's writer and its reader | They must pass the value on, in a layout that packs values by their conditions. A separate field for it would cost bytes. |

What is left is what [compiling an edit](compiling-an-edit.md) names: terms that are named by content, so that lowering, pricing and layouts can be recalled.
