# A model that is smaller than BMv2's JSON

**Problem.** Four parts read programs: the splitter rewrites them, the fabric costs them, the switch
runs them, and the interpreter judges the rest. BMv2's JSON has about forty primitives, several
spellings of most things, ids everywhere, a boolean type, and jumps by absolute position. Each reader
would have had to know all of it.

**Choice.** The loader normalises, and everything else sees 16 statements and 7 kinds of expression.
The alternative, dataclasses that mirror the JSON, was not built: this was decided by argument.

| in the JSON | in the model | why |
|---|---|---|
| actions, calculations and layouts by id | inline | A pass edits one table without a registry. The writer shares equal ones again. |
| booleans, `d2b`, `b2d` | 0 and 1 | One type. The writer puts the conversions back, and all of them are glue. |
| `_jump`, `_jump_if_zero` | `If` | Inserting a statement shifts no target. |
| a stack indexed at run time | a search over its elements | No reader needs a variable address. |
| exact, lpm, ternary and valid rows | value and mask, in order of precedence | One lookup rule: the first match wins. |
| clones, digests, logging, value sets | nothing | At the time nothing could configure them. |

The price is that a jump out of several levels repeats the code that follows it, which can be
exponential. Every operand and every repetition counts against one budget (`limits.MAX_PARTS`), and a test
holds a 90-primitive action that would unfold to 2^30 against it.

**Wrong guess.** We took it that p4c unrolls loops. For BMv2 it does not: it emits backward jumps, even
for `i < 10`. Adding a loop to the model would have cost every reader a case, and the switch its bound on
time for a packet. So the loader unrolls loops that constants bound (c67d1e5), and refuses the rest by name.

**Two meanings of "reads".** The switch model's stage rules go by what a primitive names. True behaviour
needs more: a drop also clears `mcast_grp`, a selector reads its inputs, and a hash or a key depends on
validity. One set for both would either cost stages that the outside checks do not ask for, or split
wrongly. So `reads` and `writes` are the stage rules', and `implicit_reads` and `implicit_writes` the
remainder. On 6,562 nodes of real, generated and p4c sample programs, ours equalled the outside checks'
on the written program. Writing turned no glue into a stage. It added a read to three tables, each the
index of a stack that they write, which the outside checks count as written in the source.

**Speed.** Loading is on the path of every edit. msgspec decodes straight into typed structs and skips
`source_info`. For the largest program of the kestrel preset (656 KB, and 412 KB of entries), CPU time
over nine runs on a shared machine:

| step | median | worst |
|---|---|---|
| `json.loads` alone, for scale | 9 ms | 18 ms |
| msgspec into the schema | 5 ms | 17 ms |
| `load_program`, all of it | 34 ms | 48 ms |
| `load_entries` | 33 ms | 47 ms |
| `dump_program` | 18 ms | 36 ms |

The slowest single load of a 626 KB program, among all of the medium preset's, was 84 ms. That is a small
part of one reprogramming, so the loader has no cache and no native code.

**What failed.** msgspec 0.23 crashes the process, later and inside the garbage collector, once it has
built a decoder for a union of a fixed tuple and a length-constrained string. The schema avoids that type.
