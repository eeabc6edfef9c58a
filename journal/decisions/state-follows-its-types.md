# State follows an edit by its types

**The problem.** Rows, rates and cells were carried over an edit unless a guard guessed that their meaning had changed. The guard for enums compared the constants in two of p4c's JSON files, and had
[needed seven corrections](../bugs/entries-and-cells/gaps-in-the-guard-for-enums.md). A model that wrote none of the code then showed ten more cases on a real cluster, each with no fault and no warning:
an enum that got values, a `switch` that was sorted with its enum, an argument that went only into a digest, a value set's enum and its replaced field, a meter's unit, a widened `int<8>`,
two unnamed externs, and a sound edit that was refused.

**The choice.** Each version has a description of its types (`p4/types/description.py`), which is stored in its catalog. One function, `recoding_between`, compares two descriptions of one holder.
Its answer says which numbers move, and which are lost. `Follower` applies it to rows and members, `rekeying.py` to the ids of direct counts, and `compiling/` to value sets and cells.
Undos, held versions and writes during a rollout already went through `Follower`, so they needed no rule of their own, and the list of numbers that no row could be written with is gone.

## Where the types come from

| option | outcome |
|---|---|
| The P4Info alone | Too little. It has no sign for a key or a parameter, does not say which has which enum, and p4c writes none for a program with a plain enum as a key. It is used for registers, digests and `type`s. |
| p4c's IR, by `--toJSON` | Not built. The BMv2 back end is taken to write it after enums have become numbers. |
| The program as p4c prints it after its front end | **Used** for a .p4 file. It has one declaration on a line, and every table's whole name. It needs no second run of p4c. |
| P4's typing rules, applied to the JSON | **Used** for the rest, since controllers and earlier releases have only JSON. The answer is a set of possible types, and a number follows only if it does under each. |
| Refuse any change of an enum but an append | Not built. It refuses the edit of an enum that no row holds, and tells nothing about signs. |

With JSON alone, a key that the parser sets to 0 or 1 cannot be told from an enum of two members. Such an edit passes if the two programs have the same code, and that key meets the same constants.
Comparing the constants alone was the old guard's mistake: a sorted `switch` has the same constants, which lead elsewhere.

One thing is assumed of bare JSON, and a .p4 file settles it: a holder whose type nothing shows is of the same named type in both versions.

## Sites in bare JSON

At first an enum with values existed only if a quote named it, and an index was a number. [A later check](../runs/a-tenant-tries-edits-of-types.md) added the members that are only assigned, and left six cases that changed their meaning in silence:
exchanged names, values that are expressions, members within expressions, in the parser and as an index, and a plain enum as an index.

Now each constant that may be a member has a *site*, whose name outlasts a move of its line. **If a site has another number after an edit, both numbers are in doubt.** Only state that has one of them gets the edit refused.

| a constant in | may be a member if | its site is |
|---|---|---|
| an assignment for which p4c quotes a declaration | that is no `const` | the condition that leads to it, and its target |
| any other statement, a condition or a const entry | the quote has a dotted name that is no field's, or is cut short | the quote, and the constant's place in it |
| the parser | always, since p4c quotes none of it | the state, and the target or the next state |

So one kind of edit that changes no type is now in doubt: a changed literal in a parser, or on a statement's second line, that some state has too. It has the same JSON as a renumbering, and of the two errors a refusal loses nothing.
The source settles it, so a compiled program that has such sites now always carries its `declared_types`. For keys and parameters a P4Info settles it too.

**What no reader of the JSON can see.** Tests compile the first two pairs, and find equal JSON but for lines and columns.

| a renumbering of a member that | has the JSON of |
|---|---|
| no code names | no edit at all |
| only a default action names | `default_action = forward(1)` becoming `forward(2)` |
| is declared as `A = SOME_CONST` | a change of a `const`, whose declaration p4c quotes in both cases |

A function of the two JSON files must treat each pair alike. To refuse the first would refuse every edit of a table with rows, and the others are among the commonest edits. So they pass, and are a stated limit.

No doubt arose in any family's edits, or in 270 deletions of a statement or a parser's case from nine of the public programs. For switch.p4, describing takes 51 ms of CPU in place of 35, and the description 22 KB in place of 6. Each was measured once.

## What a loss does

`accept_loss` used to keep a row's number, under its new meaning. Now the row is discarded and set aside, as are the rows of a removed table, so that an undo can bring it back as it was.
Cells are not converted between members. That needs a map in the switches' hand-over of pages, and was not built. The edit is refused, as before.

A file is read in its own version's types. At first that was the whole rule, and a file that nobody touched changed its meaning in silence. A row that the file leaves as it was, and that should have changed, now refuses the edit.

## Names

| option | outcome |
|---|---|
| Rename what is stored | Not built. The name is in segments, counts on switches, logs and set-aside rows, and P4Runtime's ids are hashes of it, so those would have needed a stored list anyway. |
| Keep the old names of deployments that exist | **Used.** The migration writes `kept_names` into each stored document and into the deployment's record, and every later document gets them. |

## Cost

Measured with one deployment's memo, on a shared machine.

| program | JSON | describing it | loading it |
|---|---|---|---|
| the example firewall | 41 KB | 1.2 ms | 2.0 ms |
| up4 | 98 KB | 7 ms | 13 ms |
| onos-fabric-full | 377 KB | 15 ms | 45 ms |
| switch.p4 | 757 KB | 44 ms | 136 ms |

A description takes 6 KB at most among 16 public programs. The first design compared the types in a job of its own for every edit. That took 2 ms of CPU for the firewall, but on an overloaded machine
its medians to the acknowledgement were 68, 108 and 107 ms, against 70, 76 and 70 before. A build now has a digest of its types, and an edit with the same digest needs no such job. The time to the acknowledgement was not measured again.

## Wrong guesses

- That an array's index is always a number. With v1model of 2020 it can be an enum, and a renumbering then gives a cell's count to another member. Such an edit is now refused.
- That p4c's P4Info gives a value set of an enum with values one field. It gives one for each member, and Tasuki had rejected it. The property test found that.
- That a row which uses a lost member would be reported with it. It was a misfit, which `accept_loss` could not pass.

**Tests.** `tests/p4runtime/test_meanings.py` draws pairs of programs that differ in one declaration. `test_retyped_state.py` has pauses, undos and accepted losses, `tests/p4/test_types.py` the comparison itself,
and `tests/cluster/test_meanings_of_schema_6.py` a store of 0.6.0. No recoding arose in 25 versions of each of 20 tenants of four families, 3 tenants of `chains`, or 480 deletions of statements from the 16 public programs.

## Details that entries.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/entries.md) has the rules that they refine.

- A value set's members follow an edit that reorders its fields: by their names if both versions have a P4Info, and else by the keys of the `select`, slices, casts and lookaheads included.
- Behind a pause, cells are read under the serving version's names.

| the program is given as | its types are known |
|---|---|
| a .p4 file | from the source |
| JSON and a `p4info` | for registers, digests and `type`s from the P4Info, and otherwise as for JSON. The P4Info lists the enums with values, but not which key or parameter has which. |
| only JSON | as far as P4's typing rules, and the source that p4c quotes, show them. An enum with values is seen only where the code names a member, with [a few exceptions](../../docs/reference/limits.md#what-no-design-can-avoid). p4c quotes no parser, and only a statement's first line, so any constant in those may be a member. |

A key that is cast, such as `(bit<8>) meta.kind`, has the type that it is cast to.

### State keeps its meaning

- A file is read in its own version's types. A row or a value set that it leaves as it was, although its numbers would have to change, counts as lost.

| an edit | rows, members and counts | cells of a register |
|---|---|---|
| matches a value set's field against another key | Its members are lost, unless both P4Infos give the set the same fields. | |

An edit with such a loss is [refused](../../docs/reference/entries.md#edits-that-lose-data). With `accept_loss`, the lost rows, members and rates are discarded, and an undo brings them back.
Cells, the counts of a counter that moves, and the file's rows then stay as the numbers that they are.

While two versions run, or one is held back, a write is converted for each. It is refused if it would mean something else in one of them, as is a write to a cell of
a member that they number differently.

A direct counter that the source leaves unnamed is called `TABLE.counter`, and such an action profile `TABLE.action_profile`. Commands and `crc_entries` call the profile by p4c's name, such as `action_profile_0`.
A deployment that had one before 0.7.0 keeps its earlier name and id, which Tasuki notes as `kept_names` in the stored document. In a document that is sent, that key is ignored.
