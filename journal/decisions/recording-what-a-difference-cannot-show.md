# Recording only the writes that a difference cannot show

Superseded after 0.7.0: [every write is now recorded](recording-writes.md).

## The problem

[A write is whatever the entries differ by from the last file](writes-are-a-difference-from-the-file.md). Held versions and undos make differences that nobody wrote, and 0.6.0 had five faults from that.

| seen | found by |
|---|---|
| After eleven held versions, an undo lost a written row in silence. | A model that wrote none of the code. |
| The version that went live in that run had `discarded_rows` 0. | The same. |
| An argument that a held undo gave back outlasted that undo. | The same. The model test had been weakened to allow it. |
| An undo kept an undone file's row, which equalled a deleted one. | `held_versions --seed 9` |
| `discarded_rows` was 3 where the model had 2. | `one_switch --seed 21` |

## The options

They were compared on paper. Only the last was built.

| option | outcome |
|---|---|
| Only the serving version has entries, and a held one is a file that is merged when it is released. | A write is judged by the latest version, and P4Runtime's `VERIFY_AND_SAVE` needs that: the writes that follow go to the saved config. A refusal would also come at the release, long after the acknowledgement. |
| Every row records its origin, and a deletion leaves a tombstone. | For a version that has served it says nothing that the difference does not. It adds to each of ten million rows, and tombstones have no bound. |
| Behind a pause, every edit starts from the serving rows, and a journal of the writes since. | The cleanest. It would end `revived`, `spared` and `withdrawn`, about 350 lines for 150 new ones. But `keep_entries: true` and a controller's settings must start from the rows that reads show, and an edit that overtakes another with no pause still needs stranded writes. A store of 0.6.0 that is paused has no journal, so the inference would live on in its migration. |
| Refuse each edit over a held undo that gave arguments back. | It loses nothing, but makes the user resume a version that they want to be rid of. |
| **Record the one fact that no difference shows.** | Chosen. |

That fact is a write of the very value that a held version already had. Every write reaches the serving version, so its rows show all else. They lack only the arguments for which it has no parameter.
So a write notes those beside the serving row, as an item in the same log (`entries/written_arguments.py`). It is durable with the write, and needs no record type, compaction or migration of its own.
An edit can then take a row that a held undo completed from the serving version, unless a note says that it was written. The same note keeps a written value from being replaced by the next `added_params`.

A note takes about as much as its row, and is made only while a newer version has a parameter that an older one lacks. The next edit from that lineage leaves the notes out of its branch.

## The long pause

| option | outcome |
|---|---|
| Each held version sets aside all that it lacks of the serving rows. | Bounded, but it stores the rows once for each version, and is a second way to work out what is owed. |
| Forget no version that has set rows aside. | The history would have no bound, and would list versions at random. |
| **The version before the gap takes over the blobs.** | Chosen (`rollout/model/history.py`). An undo gives what it would with no gap. Equal neighbours are kept once. Past 100 blobs, or across a gap that 0.6.0 left, the undo is refused. |

## Wrong guesses

- Seed 21 was taken for a fault of the cluster. It was the model's: a const entry brought a deleted row back, which the entries page counts as discarded. The cluster did miss that if a key's mask and width changed together.
- A trimmed row was thought to need a guard against getting its argument twice. That guard lost the argument whenever a held version had given it back and was replaced, and it is gone.
- A run of the promise check seemed to lose two rows in an edit. They had come from a held undo, and its model lacked the rule that withdraws them. With the rule, all 413 steps agree.

Reading found one more race. An edit copied the serving rows before it took the deployment's turn, so a deletion that came in between could be undone. Both versions are now read in one turn.

## What fresh seeds found

The models were made strict: `held_versions` excuses no argument, and also compares `discarded_rows`. Runs that edit only a parameter and two keys, with an undo in every fourth or fifth step, found far more than the usual mix.

| in the cluster | found by |
|---|---|
| An edit over a held undo could lack a parameter that only that undo had dropped. A test had demanded that. | `held_versions` |
| A write gave way to an edit because a held file had its key, and was lost if it did not fit. | `held_versions` |
| A row that an undo brought back without an argument never got it again. | `held_versions` |
| A held table with priorities took a row that had been deleted and inserted again for a write. Giving such a row the file's rank was tried first, and broke the promise that inserted rows keep theirs. | `held_versions` |
| A second undo of held versions dropped the arguments that the first had kept for them. | `one_switch` |
| An undo to a held undo changed the order of revived rows. | the promise check's ledger |

Six more differences were faults of `one_switch`'s model, which mirrors the merge rule by rule. The model that never hears of held versions is the better judge.

## What an undo destroyed

Two faults outlasted those rules: [a returned row missed its argument](../bugs/entries-and-cells/a-returned-row-can-miss-its-argument.md), and [an undone held version forgot its order](../bugs/entries-and-cells/an-undone-held-version-forgets-its-order.md).
Both broke one invariant: **a step that takes a fact away must record it, since a later undo may reach back only as far as that step.** Edits kept it, and undos did not.

| an undo took away | and now records it in |
|---|---|
| the arguments and rates of a row that it brought back | `SetAside.of_returned` |
| the notes of the held versions' orders, when it cleared what they had set aside | `Version.ranked_by`, which names those blobs, and one with the last held version's order |

Seed 501 showed a third fault, which the first fix would only have hidden. An undo of held versions took all their arguments for written ones, even those that a held undo had given back.
The first fix knew those by the fingerprints that a held undo leaves, and seed 7005 then found an argument from a held *file*. So the question is turned round: an argument is written only if its write left a note.
Any other is kept only for an undo to one of those held versions. Rows with rates, and rows that name members, were at first left to the fingerprints, since they have no notes of their own. A write of only the rates then made a held file's argument a written one: 9 went live in place of 5.
They need no exception. Rates can be written only if the serving version has their meter, so that version has them all, and a member has its own note. No fault was found for members.
What 0.6.0 held has no notes at all. Such a row is set aside as `is_doubted`, and an undo that would put its argument live in another version is refused.

The runs were seeds 7000 to 7023. A third each were `held_versions` for 25 rounds, the same with only a parameter and two keys edited, and `one_switch` for 250 steps.

| code | runs | failed |
|---|---|---|
| before | 24 | 2, seeds 7002 and 7005 |
| after | 20, as time allowed | 0 |

Seed 7005 guided a fix, so it is no fresh evidence. So few runs cannot show that no fault is left.

| other option | why not |
|---|---|
| Each version stores its own order when it is made. | It adds a blob to every edit, and the versions of 0.6.0 would still need the notes. |
| Refuse an undo to a version that was passed over, or past an undo that brought rows back. | The second is an ordinary undo, with no pause. Recording the facts breaks nobody. |

## What it did not do

The merge is no shorter. Its 885 lines are now several files by job in `entries/merging/`, with one object for each space, but `SetAside` has one field more.
A version that 0.6.0 passed over has no record of its order. A value set that several held versions discard is counted only by the first.
