# A tenant tries edits of types

A model that wrote none of the code tried the promise of [state that follows its types](../decisions/state-follows-its-types.md): after an edit, either the edit was refused,
or every packet is treated as the stored state meant, and an edit that changes no type is never refused. The same model then made the fixes below, so nobody else has checked those.

## What was run

34 small programs, each with one to four edits, went through p4c and onto a real cluster, as source, as JSON with a P4Info, and as bare JSON. Seven probes and the sum of the
direct counts were compared after each edit, and after an undo to the first version. p4c itself rejects a register of a struct, and a member that is defined by another, so neither was tried.

| tried | outcome |
|---|---|
| From source: chains of renumberings, swapped values, error codes, `typedef`, `type`, nested and generic structs, default actions | Followed, with their counts. |
| Signed range, lpm and ternary keys that widen; `bool` to `bit<8>`; swapped parameters | Followed in every form. |
| A renamed control; a renumbered cell | Refused in every form. |
| A comment, a member or an error at the end, a new enum, a new table, a changed constant, a changed enum that nothing stores | Never refused, in any form. |
| Counts of const rows through two renumberings and two undos | Followed. |
| A removed member's number goes to a new member | The new row starts at 0. |
| 63 writes beside a renumbering, in one run | Each has the member of one of the two versions, in order. |
| Four held renumberings, then three undos | The same packets and counts. |
| A table of 8,192 rows over several switches, keyed by an enum, edited with `tasuki apply` | All 120 written rows followed two renumberings and an undo. |
| Five mixes of forms, over HTTP and by `RECONCILE_AND_COMMIT` | 4 of 20 went wrong, and none after the fixes. |

Swapped keys, rates, profiles' members and value sets were left to the existing tests.

## What went wrong

| find | cause | now |
|---|---|---|
| From source, swapped values swapped the rows of a key `(c ? E.A : E.B)`. | The reader of the source gave a choice no type. | Fixed. |
| In bare JSON, swapped values swapped the rows in most programs. | For `x = E.A;` p4c quotes the enum's declaration, such as `1, ...`, and not the statement. | Refused. A `const` is quoted as `1; ...`, which tells the two apart. |
| The same with a P4Info, for negative values, or if only one version had it. | p4c's P4Info leaves negative values out. | Refused. |
| A removed direct counter's name could go to another table. | Nothing recorded its table. | Refused, by the document's `removed_counters`. |
| An undo brought back a deleted row. | A held file had the same row, which set the write aside. The next edit did not record its return. | Fixed. |

The first fix for bare JSON passed its unit tests and did nothing on a cluster. Its doubt was the same in both directions, so the table's keys compared as equal.

Bare JSON names no members, so the numbers that each action assigns are compared. Assignments may be added, removed or reordered. An edit that both adds and removes some,
or an undo across two such edits, is in doubt although no type has changed. That is by reading.

## What still goes wrong

Three of the 34 programs still change their meaning as bare JSON, and a fourth with a P4Info too. The source settles each. They have [since been refused](../decisions/state-follows-its-types.md#sites-in-bare-json), where their JSON differs at all.

Two more gave other packets, and were judged right. A key `(bit<8>) meta.e` is a number, and its rows keep their numbers. And p4c's JSON does not extend the sign of an `int<8>` parameter that
is cast to `int<16>`, so the packet showed `00fc` before that parameter widened and `fffc` after, while the row held -4 throughout.

## Fresh seeds

| | before the fixes | after |
|---|---|---|
| `held_versions`, 40 rounds | 1 of 3 failed: seed 7302, with the deleted row | 0 of 3: 7302, 7304 and 7305 |
| `one_switch`, 200 steps | 0 of 3: 7301 to 7303, one with shards | 0 of 2: 7304 and 7305 |
