# A version inherits from the one that serves

**The problem.** A build took its register ids, presets, slices and counter epoch from the "likeliest" earlier build: the latest, or the serving one under a pause. Three functions
each had their own rule. The cells are always those of the version that serves, so an undo in time, an overtaking edit or an abandoned save lost data.

**The rule.** `rollout/model/inheritance.py` derives everything from the version that serves at the acknowledgement. A superseded target can never flip, so that version also serves at the flip.

| option | why not, or why |
|---|---|
| Make an undo a special case, like a pause. | An overtaking edit has the same fault, and the undone version may flip while the undo is compiled. |
| Bind ids and presets at the flip. | Slices decide the split and the placement, which must be known before the acknowledgement. |
| Hold the waiting version's flip while an edit is compiled. | Steady edits would keep every version from serving. |
| **Compile against what serves, compare at the commit, and begin again if it differs.** | Chosen. Only one version can flip during an edit's turn, and most flips change no array, so most edits are compiled once. |

None of the others was built, so they have no numbers.

**Rows are different.** They are read and written in the latest version from its acknowledgement on, and its answer has counted what it discards. To bring discarded rows back because the
next edit came before the flip would revive rows that reads had shown to be gone. So rows come from the latest version. The exception is a saved config, which by P4Runtime's specification changes
nothing until its commit. Writes since the save also went to the serving version, so an edit merges from there. Putting the save's set-aside writes back, as an undo does, would lose the file's rows.

**Stranded writes.** The latest version cannot stand for a table that it lacks. Until it serves, the next edit merges that table from the serving version, and is refused again if it lacks the table too.
The set-aside writes would not do as the source: they have no file to compare with, and a long pause outlasts the ten versions that keep them.

**A committed clearing is owed.** Its controller is answered OK once any later version is live, so an edit that overtakes it clears too. An undo does not. The deployment records the commit, since a pause makes it look like a save.

**The refusal of losses** is made before the split, against the same heritage, so a refused edit reprograms no switch. It holds at the commit because the heritage is compared there, and
because a racing write must fit the coming version. As a verdict of the gate it would have been taken for a lost race, and placed again.

**Presets as given** are stored with each version. An undo needs the restored version's inherited presets, which may have been named more than ten versions ago.

**Stored cells** are converted for the serving version before the next change is acknowledged. Converting at the flip would need blobs in the reconciler, and the cells may then still be on their keepers.

## Details that entries.md leaves out

They held in 0.7.0. Rows have since [come to start from the version that serves too](recording-writes.md), which ends the rules for them. [The manual](../../docs/reference/entries.md) has the rules that they refine.

**A version that never served has changed nothing**, whether it was paused, undone or overtaken: the next version takes its cells, shapes and presets from the one
that serves. So it does the written rows of a table, action profile, meter or value set that was removed, and it needs `accept_loss` again to do without them.
Behind a pause, each version counts in `discarded_rows` every written row that serves and that it lacks. A value set, or the rates of a row that stays, count only in the first.
The values that its `added_params` filled in are not written ones, until a write gives them too: the next version may lack those parameters or give other values, and otherwise keeps them.

| after versions that a pause holds back | starts from |
|---|---|
| a default edit | Its own `entries` and the writes that serve, whatever the held files had or their `keep_entries` said. A row that was written over a held file's also stays if the new file is as that one there. |
| `keep_entries: true` | The entries as reads show them, and the serving version's for a table that the latest lacks. The files' rows among them count as written only once it serves. |
| an undo of them all | The rows that serve, without any that a held undo brought back. A write that differed only from a held file stays a write. |

The rows, arguments and rates that a held undo brings back count as written only once it serves, or once they are written again. A default edit starts without them, and a later undo can
still bring them back. `keep_entries: true` keeps them, and so does an undo to that version. Likewise a default edit must still have the parameters that a held undo did without.

With no pause, other rows come from the latest version, as reads have shown them. A clearing that a controller has committed still happens if it is paused and overtaken. Only an undo calls it off.

### Registers, counters and meters in an edit

| an edit that | does this |
|---|---|
| is an undo | It goes back to the restored version's presets, inherited ones included, and sets each cell whose preset that changes. |

`tasuki plan`, the acknowledgement and the version's status have a warning for each array that loses something: `cells_lost`, `bits_lost`
or `array_removed`. An undo is an edit like any other, so it does not bring back a register's lost cells or bits. What a counter's lost cells had counted stays in `tasuki counters`, and a cell that a later edit or an undo
brings back goes on from that count. To start them from 0, clear the whole counter over P4Runtime.

**A version that never served has changed nothing**, whether it was paused, undone or overtaken. The next version takes its cells, shapes and presets from the one
that serves. It also takes the written rows of anything that the unserved version removed, and needs `accept_loss` again to do without them.
There is one exception: if a controller has committed a pipeline that clears the state, only an undo calls that off.

| after versions that a pause holds back | starts from |
|---|---|
| a default edit | Its own `entries` and the writes that serve, whatever the held files had or their `keep_entries` said. |
| `keep_entries: true` | The entries as reads show them, and the serving version's for a table that the latest lacks. |
| an undo of them all | The rows that serve. |

[The journal](#details-that-entriesmd-leaves-out) has the rules for longer chains of held edits and undos.
