# A register's cells carry their shape and their presets

**Problem.** A register's id was made of its name, width, size and presets. An edit of any of them gave a new id, and so an empty
register, with no warning and no `register_losses`. A firewall that widened its fingerprints lost 19,352 cells. The old and the new
version are loaded side by side and share one array on a switch, and their machine code has the array's layout built in.

**Options.** None was measured, since they differ in what can go wrong and not in speed. Only the last was built.

| option | why not, or why |
|---|---|
| The leader reads the cells, converts them and restores them under a new id. | Traffic would have to stop between the read and the flip, or its writes are lost. |
| A new id, and a hand-over from the old id that converts. | Custody would have to follow a chain of ids through skipped versions, pauses and restores. |
| Give every array addresses for the largest size, as meters' buckets had. | It does nothing for widths. |
| One id. Each build lists the presets that changed since the build before it. | A build cannot know which version will have served before it. A pause can be lifted between its compilation and its flip. |
| One id. Each preset has the number of the version that last changed it, and the cells the number that they have had. | Cells carry one integer. But it has the same race, and an undo of a version that never served would set cells. |
| **One id. The cells carry the shape and the presets that they have had.** A version compares them with its own before its first packet. | It needs no history, and can be done twice, on any holder, after any number of skipped versions. |

**Choice.** The last. The conversion counts as a write by the owner, so the protocol that moves cells knows nothing of it, but for one
call. Its cost is that presets travel with each snapshot and page, compressed, and that a standby gets a whole copy after such an edit.
The buckets' special case went with it.

**What was not obvious.**

- p4c's JSON does not say whether a register is signed, and a cast of an `int<8>` must extend the sign. It is taken from the field that the
  register is read into. The presets that the cells have had are cast too, or a preset of -5 would seem to change with the width.
- Records of changes do not say their shape, to keep the bytes that links reserve for them. A new holder may be made for another
  shape than its source has, so the first changes of any cells are a snapshot.
- Pages of one register can have two shapes, since a register with no standby is stored page by page while it runs.
- Pages of schema 4 do not say which presets their cells have had. They were first left as unknown, and took the next version's presets
  as had. That missed a change by a version that was waiting at the upgrade, so the migration now reads them from the banks.
- Tasuki 0.3.0 ignored presets that were all 0, and `Build.zeroed_registers` remembered that for ever. Now a version that is only split again keeps
  its presets. The first real edit whose file still says 0 sets the cells that had other presets.

Counters needed nothing: their counts are summed by name and index, whatever the size.
