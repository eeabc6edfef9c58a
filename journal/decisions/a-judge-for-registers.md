# A simulator and a model that can judge registers

## The problem

On real processes, partitions forked registers, pauses reordered flows, and one crash during another tenant's rollout undid counts.
The simulator passed 20,000 seeds all the same, for four reasons:

- It never ran what a node does on waking from a pause.
- No random world checked a flow's order. Counts that run from 1 to n do so in any order.
- Its links had no rate, so no queue formed on a link that worked.
- Once any node had failed, one reported loss excused all of a deployment's registers for the rest of the run.

The protocol was about to be replaced, so the new judge could not read a node's insides either.

## What a packet carries

| option | why not, or why |
|---|---|
| Counts must run from 1 to n, as before | It blames a write that no packet has shown, which no promise covers. It cannot say which writes were lost. |
| Delivered counts must not repeat | It misses a fork in which one side's packets of the same counts were dropped, and cannot tie a loss to its cause. |
| **Each write leaves its number in the cells, and notes the one that it found** | Chosen. The writes form a tree, a fork is a branch, and each branch is judged by itself. Order is read along each branch. |

## When a lost write is excused

The first idea was that every switch which ever had the write must be dead. That blames an old owner which handed its cells over in order. The second was
that no living switch may still have them in memory, which blames copies that the leader had already let go. The rule in `tests/simulator/verdicts.py` asks only
the holders and keepers that the leader named when it reported the loss.

A third mistake showed once terms were built. A branch was dated by its first write, so a recovery that went on from an owner's old, unshown writes looked like a fork.
A branch is now dated by when it was first shown.

"No loss of one switch, domain or machine" needs a notion of *one*. In a storm any two failures overlap, so the new world runs in episodes, with the fabric
at rest before each. Half have one failure. Any second failure in an episode counts, even one far from the register, so the rule is lenient there.

## What it found in the old protocol

`python -m tests.simulator --registers --seeds 1000` at 7066219e, whose forwarding is that of the last release. A seed takes 0.55 s of one core.

| class | seeds | with only one failure |
|---|---|---|
| fork | 7 | 1: a partition, with no edit (seed 569) |
| undone write | 20 | 7: a crash beside another tenant's first rollout (263), a switch in an edit (150), and five machines that had both copies |
| reorder | 45 | 11: five pauses (589 and 816 with nothing else), four partitions or cuts, and two kills |
| stuck | 1 | 1: a cut between two machines had healed, with no leader (9) |
| other | 1 | none. One copy too many was counted. |

So 7.4% of seeds failed, and all three known faults were among them. That is far below the 6 in 14 of real partitions, which were all aimed between the holders
with traffic on both sides. Partitions were then aimed so here too. Without a failure, no seed lost or reordered a packet.

Wrong guess: most of a seed's time would be in placement, and could be cached. The profile is flat, with 40% in the nodes, 37% in the leader and 15% in its controllers.

## Whether it can judge the new protocol

Eight mutants of terms and marks are each caught, at these seeds when they were written: a new generation that does not wait (0), no arbiter (2), no gate (3),
silence taken for death (8), an arbiter that votes twice (11), no marks (11), and marks that are not replicated (60). A leader that reports no loss seemed caught at seed 12,
but that seed failed without the mutant too. So each test now demands a seed that passes otherwise.

Two older checks blamed lost writes that no packet had shown, in the world of pauses and in that of paths. Both now ask only for shown writes, and accept no report as an excuse.

## The model

`tests/model` has the rules of terms as they are built, with recovery, holders that are given up, and registers that share a vote. Twenty planted faults are each found.

Exhaustive search ends early: one generation with a return and a restart has about 200,000 states, and two generations with a restart have over 300,000. So larger cases are walked at random.
Walks that weighed each kind of step alike missed a fault nine steps deep in 3,000 tries, because any node's taking of newer cells drowned the rest. Each walk now weighs every
node's steps apart, and the four deepest faults start from scripted first steps. A walk is evidence, and no proof.

It found or confirmed these holes in the first draft of the rules:

| hole | outcome | rule |
|---|---|---|
| A standby wins with no base, and offers its old stamp as decisive. The leader then drops the earlier generation from the list. | a shown write is undone | The list is fixed in the routes, and offers travel on those routes. |
| A lone holder pairs again after it has offered its cells as decisive. | fork | A superseded holder never pairs again. |
| One register of a segment sets the round for all. | a shown write is undone | The round is that of the lowest stamp. |
| Only the node that made a recovery knows of it, and dies. | a loss is not reported | The mark travels with the cells, and with a partner's word that it has a base. |
| A holder that is over stops asking for the vote. | stuck with no leader | It asks until it is decisive. |
