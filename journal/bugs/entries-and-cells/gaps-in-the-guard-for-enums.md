# Gaps in the guard for enums

Found by a model that wrote none of the code, as it tested [that guard](an-enum-key-was-renumbered-in-silence.md). The tests are in `tests/p4/test_source_entries.py`.

| seen | cause | state |
|---|---|---|
| `NEW, BLOCKED, TRUSTED` became `NEW, TRUSTED`, and `TRUSTED` met the row of `BLOCKED`. | A removed member counted as unmoved. | Fixed: a number that another member takes counts as moved. |
| An edit was refused for a plain `bit<32>` that the parser sets to 1. 0.5.0 took it. | p4c's JSON has no types, and quotes no source in a parser. | Open. Ignoring such constants would let real renumberings pass, which is worse. The types must come from the source. |
| A row that was written behind a held renumbering was met by another member. | Only registers' writes are guarded there. | Open. No fix has been tried. |
| An edit was refused for a written row that its file discards anyway. | The guard looks at all writes, and not at those that the merge keeps. | Open, with no test. |
