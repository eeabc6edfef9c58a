# Gaps in the guard for enums

This guard was [replaced by a comparison of types](../../decisions/state-follows-its-types.md).

Found by a model that wrote none of the code, as it tested [that guard](an-enum-key-was-renumbered-in-silence.md).

| seen | cause | fix |
|---|---|---|
| `NEW, BLOCKED, TRUSTED` became `NEW, TRUSTED`, and `TRUSTED` met the row of `BLOCKED`. | A removed member counted as unmoved. | A number that another member takes counts as moved. |
| An edit was refused for a plain `bit<32>` that the parser sets to 1. Members under the name of a `const` or a `typedef`, in `entries` or in a `switch` were missed. | p4c's JSON has no types, and the source that it quotes need not name the enum. | The two programs are compared. A place holds a renumbered enum if the edit changes the constants that it meets. |
| An enum that was renamed as it was reordered passed. | Enums were paired by name. | One that is gone is paired with the new one that has most of its members. |
| A row that was written behind a held renumbering was met by another member, and stayed so if that edit was taken back. | Only registers' writes were guarded there. | A version stores the numbers that it disputes with the one that serves. No write may have one while both run, so taking the edit back is safe. |
| Cells were read under a held version's names. | A read used the latest P4Info for the serving version's cells. | A disputed number is read under the serving version's name. |
| An edit was refused for a written row that its file discards anyway, or for kept rows that its own file gives. | The guard looked at the present rows. | It looks at the merged rows that the new file does not give, and at the writes that the file's renumbered rows displace. |
| By reading: `keep_entries` kept a held file's rows under other numbers. | All rows were taken to have the serving version's numbers. | A kept row that does not serve has the latest version's. |

**Other options.** Types could be read from p4c's dump of its front end. That was not built: it would not help JSON from a controller, a file or 0.5.0.

Two cases cannot be decided from the JSON. An edit that renumbers an enum and also changes a small named constant of a `bit<32>` is refused. And a place whose enum no statement names, and which meets only unmoved members, is not guarded. Packets meet its rows just as before.

**Test.** `tests/p4/test_source_entries.py`, `tests/p4runtime/test_enum_rows.py` and `test_data_types.py`.

**Cost.** Rows with a moved member cannot be written until the rollout has ended. Other rows then lose the quick path for long batches.
