# A Write that needed an edit never ended while edits overlapped

**Seen.** Found by a model that wrote none of the code. A value set's write had no answer in 45 s, while hundreds of versions went live. An atomic batch held up other writes meanwhile. No release had it.

**Cause.** The Write waited until no version awaited its flip, and held no place among the edits. It waited because overtaking a version lost an undo's presets, and the losses that an edit had accepted.

**Fix.** The Write takes its turn at once, and its version *amends* the latest one: it has that version's presets, and accepts its losses, which are the same since the program is.
A value set's update is planned again within the turn, so edits that keep changing the rest of the P4Info cannot starve it either.
Holding the turn until the flip was not built: a stuck rollout would have blocked the edit or undo that mends it.

**Test.** `tests/p4runtime/test_settings_beside_edits.py`.

**Cost.** The overtaken version goes live only with the Write's, as with any other edit.
