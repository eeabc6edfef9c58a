# An enum that the code named through a `const` was renumbered in silence

**Found by** a model that wrote none of the code, on a real cluster. The manual had called it a limit that no design can avoid.

**Seen.** A row said `ALLOW` or `DENY`, and the code compared with `const mode_t BLOCKED = mode_t.DENY`. An edit of bare JSON exchanged the two numbers. It was accepted with no warning,
and the denied key was then allowed.

**Cause.** A constant was taken for a possible member only if p4c's quote had a dotted name. `meta.mode == BLOCKED` has none, and its JSON is that of a `const bit<8>`.

**Fix.** Every constant that is not shown to be a literal has a site. A site whose quote stays, and whose number changes, is a changed `const`. Its old and its new value are then in doubt,
in whatever shares its type. `p4/types/constants.py` leaves out the holders whose numbers are fixed from outside. Only written rows, rows that `keep_entries` carries on, and registers are asked.
A version that an earlier release stored is described again as its store is opened.

| option | outcome |
|---|---|
| Doubt a changed `const` as a changed member is doubted | Not built. A file that keeps a row with either value would refuse the edit, as would a changed port or counter's limit. |
| Check the written rows once, at admission | Not built. A row that is written behind a pause would still change its meaning. |
| Doubt it where written rows are converted | **Used.** The merge, undos and writes beside a second version all ask `Follower.of_writes`. |
| Read a register, and refuse only if a cell has the value | Not built. Packets can write the value between the read and the flip. |

**What it costs.** The two edits have one JSON, so a change of a plain `const` is refused too, if a written row has one of its two values, or a register may. The .p4 source settles it, and a P4Info
does for rows. No edit of a family of generated programs, or of the examples, is newly in doubt.

**What stays.** A member that no code names, or only a default action, leaves nothing to see: `tests/p4/test_sites_of_members.py` compiles the pairs. A `const` that is only an array's index is not doubted,
since moving a counter's index is an ordinary edit and no stored value is involved.

A `const` may also be renamed as its member is renumbered. `x == A` (1) to `x == B` (2) is then the same pair of JSON files as a sound edit that compares with another `const`.

Checked by a model that did not write it: **both arguments hold.** Where the two files are equal, nothing can tell. For the renamed `const` no rule is right for both edits, though a refusal of both would lose no data, as it does for a `const` that keeps its name.

**Tests.** `tests/p4/test_constants.py` has nine ways to use such a `const` and five sound edits. `tests/p4runtime/test_retyped_state.py` has the refusals on a cluster, with a pause and with `keep_entries`.
