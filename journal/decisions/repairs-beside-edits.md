# Repairs beside edits

## The problem

After a machine with an eighth of the switches was lost, edits took up to 19 s, and 7 s at the median. The goal is 5 s. [The run](../runs/kestrel-on-many-machines-with-native-backlogs.md) logged what each procedure of the leader waited for.

| cause | seen | now |
|---|---|---|
| Every status waited while any deployment's repair had uncounted losses, and so did a wait for a version. | Six edits that were live after 2 to 7 s were all reported at the same moment, after 5 to 13 s. | A wait for a version waits for no counts, and they say how old they are. One deployment's status waits only for its own repair. |
| A placement that has lost two races is *favoured*, and each other stood back for 2 s. Some took 4 to 30 s, so nearly every edit paid that. | 2.0 s in 14 of 21 edits | The 2 s count from the favoured search's start. |
| A deployment with a rack on the lost machine has stranded flows. So all its new routes counted as repairs, and the step waited for them, one by one. Routes that were found between steps were thrown away as being in vain. | 26 steps of over 0.5 s, up to 1.6 s. No edit is stored during a step. | Flows of a rack that is down with all its switches count as neither. |
| A release that is rehearsed beside one which replaces an unfinished rollout waited until that one was durable. They formed a convoy, with one in each write. | up to 2.6 s, and 13 s in the model | It is decided after the other in the same write. |

The last three together took the slowest acknowledgement from 8.7 s to 2.9 s, in one run each. They were not measured apart.

## Candidates that depend on each other

The convoy came with a second wait. A release whose rival was rejected began again only once *no* candidate replaced an unfinished rollout, lest two spoil each other for ever. Under a steady stream that moment
never came: one edit waited 22 s for it in the model. The two could spoil each other only because a doomed candidate stayed in sight. Now it is withdrawn with the one that it depends on, and nobody waits.

## The model

`python -m benchmarks.creep.machines` loses a machine under the real leader, on nodes that obey at once. Its first nodes did not report their dead links, so the leader took the machine to be cut off from the control plane alone.
It then tried some 20 hopeless repairs in every step, and edits took 40 s. That is a real fault, but not this one. With dead links reported, the model showed no slow step after 11 s, and no slow placement.
So the causes above came from the real run, and the model only showed where the convoy leads.

## What is left

- A hopeless repair is tried again whenever any generation of any deployment changes.
- The slow placements were of a chain of 12 segments with `max_hops` 29, whose racks were on the lost machine. Its hosts must leave that machine and its routes return there. Four quick searches of 1.2 s each fail before the thorough one.
- Copies are rebuilt after 8 s, all at once. For the next 10 to 20 s the leader's steps take up to 1 s, and an edit needs four or five of them.
