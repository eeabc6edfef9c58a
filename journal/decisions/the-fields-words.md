# The field's words, and a folder for each subject

A review of the design found the code's vocabulary to be a newcomer's main barrier. *Custody* was in 83 files and *heritage* in 29, and neither was in the glossary.
A run on a copy of the state had four names. Some 240 names each belonged to several classes, so a search for `Report` or `Plan` found four.
All of it was changed at once, by a script, just after `9445f6dc`. Older entries keep the words of their day.

| was | is |
|---|---|
| *custody*, on a node: `forwarding/machine/custody/` | `forwarding/machine/registers/`, and `NodeRegisters` |
| *custody*, in the leader: `rollout/routing/custody.py` | `rollout/registers/`: `keeping`, `quorums`, `handovers` and `stored_cells`, beside `standbys` and `stakes` |
| *heritage* | *inheritance* |
| `rollout/wishes/`, and its `intent.py` | `rollout/intent/`: `edits`, `releases`, `deployments`, `maintenance`, `ports` and `receipts` |
| a placer's *wish* for others' room | a *preemption* |
| *walkthrough* | *rehearsal*, in `rollout/rehearsing/` |
| the *trial* of a change of the fabric | its *rehearsal*, in `operations/rehearsed_changes.py` |
| a *trial* copy of the state; a write that `is_a_trial` | a *draft*; a *dry run* |
| `wanted_moves` and `displacing`, in `background/` | in `draining/`, which is now above `admitting/` |
| 23 loose modules of `tasuki` | in `net/`, `system/`, `values/` and `p4c/` |
| classes that shared a name | 424 were renamed: `git log --grep "Give each class"`. `tests/test_class_names.py` keeps them apart. |

## What lost

- **One word for all four.** A *trial* runs a version's program, and a *forecast* is mostly an estimate of time. Neither is a rehearsal, so both stay, with one meaning each.
- **Baseline for heritage.** Counters already have a baseline.
- **No exception for the API.** Seventeen of its documents, such as `api.Fabric` and `api.Deployment`, share a name with the class that they describe.
  Their names are published, in Python and in OpenAPI, and `FabricRecord` would be a worse name for the fabric itself.
- **One folder for the loose modules.** It would have been a `utils`. `errors` stays where the client's users import it, with `software` beside it.
- **All of a drain's moves in `draining/`.** It chooses them. `background/upkeep.py` still carries them out, since they share their limits and their memory with every other move.

## What could have changed by accident

msgspec's tag is a class's name unless it is given, so ten renamed messages now state their old tags. A layout's label is a hash of the `repr` of `cluster`'s `Process` and `Role`, which keep their names.
The tags and fields of every struct and dataclass, the OpenAPI document and the help of every command were compared before and after.
