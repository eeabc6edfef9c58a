# Four gaps in the guards of enums and held undos

A model that wrote none of the code found them, the first three on a real cluster. The causes come from reading. The first three are [fixed](../../decisions/state-follows-its-types.md), and tested in `tests/p4runtime/test_meanings.py` and `test_retyped_state.py`.
The fourth is [fixed too](../../decisions/recording-what-a-difference-cannot-show.md), and tested in `test_trimmed_rows.py`.

| seen | cause |
|---|---|
| `enum {A, B}` becomes `enum bit<32> {X=0, A=1, B=2}`, and B's written row acts on A. | The guard is skipped if the new program has no plain enum. |
| A written member of a `value_set<enum>` goes from B to A. | The guard does not look at value sets. |
| A held version removes the last member, whose cell is then read as `0x2`. | `served_members` covers only the numbers that two versions dispute. |
| An argument that a held undo gives back outlasts that undo. | Only whole rows are withdrawn. The model in `tests/p4runtime/held_versions.py` excused it. |
