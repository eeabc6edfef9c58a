# What p4c's JSON leaves out

**Problem.** Three things were right by `simple_switch` and wrong by the language.

- A const prefix on a 20-bit key was 4 bits short, so `0x45678` and `0x45679` became one row. We had copied that on purpose.
- `entries` that are not const could not be written. The JSON has them just as it has const ones, with their number as the table's size.
- A key of a type that is translated to a string was deployed, and then every write of it was refused. Translated fields of a
  controller's header had the P4Info's width, 0 or 32, so its packets were misread.

A derived P4Info also named a digest's members `tmp_17`, which is all that the JSON calls them.

## Where the missing facts come from

| option | outcome |
|---|---|
| Take all `entries` for writable. | The input format makes rows for a const table an error, and the size is not known. |
| For a .p4 file, send p4c's own P4Info in place of a derived one. | It would change what deployed controllers see: `optional` keys, action scopes, and no `packet_in` without its annotation. |
| Pass the P4Info to every caller of `load_program`. | There are over a dozen, and the client has no protobuf. |
| **Add keys to the JSON**, from p4c's P4Info and entries for a .p4 file, and from the `p4info` as a request is read. | Chosen. The loader has one input, and `simple_switch` passes over the keys. |

With only JSON nothing can be known, and entries stay const. With JSON and a P4Info, priorities and single const entries are not known.
p4c 1.2.5 sorts both of its files by who wins. Where the smallest priority wins it leaves the numbers as written, which in P4Runtime
would reverse them, so those are replaced by ranks.

A segment writes such a prefix as a mask, so that a stock switch reads it right. That gave its rows priorities, and so other cells of a
direct counter than the source's rows had. The key is now marked, and read back as a prefix.

## Strings

| option | outcome |
|---|---|
| Warn, and go on refusing. | No fix. |
| A hash of the string. | Collides: SAI's types have 10 bits. |
| Numbers in the entries file, as value sets are. | Each new string would be a version, and could not be written in a pause. |
| Keep each string with its row, and work the numbers out from the rows. | An undo can bring two strings with one number together. |
| **One stored record of numbers for each deployment**, saved before the write. | Chosen. Numbers that no row has are freed when a type runs out. |

## Programs that are already deployed

`COMPILER_VERSION` is 2, so all are split again. That used to give up if the new split added a byte, which left wrong packets behind a
warning. Writable rows can add bytes, since the compiler no longer knows their values. So a split that is known to be wrong now gives way
at any cost in bytes. For other programs a lower MTU would be harm without gain, and the old rule stays.

One kind of program could not be split again at all: it clones in ingress on a later pass, and its frame cannot be rebuilt to parse the
clone. Carrying the whole frame twice is the only right way, and was not built. Leaving all its clones out would end sessions that work.
So it keeps the clones of its first pass, and those of later passes are dropped and counted as `clone_lost`.
That now holds only where the parser itself loses the frame. Where only the deparser would change it, twins of the parsed headers are emitted instead (`p4/replication/frames.py`).

## Details that entries.md leaves out

These hold as of 0.7.0.

### Custom CRCs

This is `simple_switch_CLI`'s `set_crc32_parameters`, for `crc8_custom` to `crc64_custom`. `calculation` is p4c's name for a call of
`hash`, which the warning about a CRC with no parameters gives with its line, or the name of an action selector. All but the polynomial
default to 0 and false. To change them is an edit of the program. P4Runtime has no message for them, so they stay when a controller
sets another pipeline, and through an edit with `keep_entries: true` that does not name them. Each stays with its call, even if p4c numbers the calls anew.
If that call cannot be told from the others, they are left out, and the version has the warning `hash_parameters`.
