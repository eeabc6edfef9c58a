# One reader for the files that users bring

**Problem.** Files that p4lang's own tools take were refused: a negative argument, a binary P4Info, a list of simple_switch_CLI commands, a byte order
mark. Two faults lost data in silence: an empty `name:` deployed as "None", and a repeated `ports:` dropped the first. The client, `tasuki place`, the
traffic generator and the server each read a deployment in their own way, so each fix would have had to be made four times.

| option | |
|---|---|
| Loosen the structures that `load_entries` decodes. | Four other places decode parts of a stored entries file, and each would need the same rules. Switches decode banks with those structures too. |
| Convert in the client alone. | HTTP and `tasuki place` would take less. |
| Refuse repeated keys in `read_request`. | That also reads stored versions, so an old one with a repeated key could not be opened or restored. |
| **Convert once at the edge, and store the strict form.** | Chosen, as the package `inputs`. A body that is strict already is stored byte for byte, so digests still match. |

Only what needs the program is in `p4`: aliases, negative values, and a lone value for an `optional` key. Writes get those too.

**Repeated keys.** msgspec keeps the last value and has no hook, so the standard library parses JSON that people write. A program is most of a request and a
compiler repeats no key (none in 97 files of real programs and their entries), so programs are not checked. In YAML the check is in the composer, because the constructor
merges `<<` into the same list, where an override would look like a repeat.

**Unknown keys.** The tutorials' loader passes over all of them, and so over `"prioirty": 3`. Taking every such file and catching every misspelling cannot both be had.
Text under a key that is like no known one is a note, and all else is an error.

**Commands.** They are carried out on a small model of a fresh simple_switch, since later ones name earlier ones by handle. Translating line by line cannot do
`table_modify`, groups or multicast nodes. A script of 53 commands gives the same 44 packets there and here. Two things were not as expected: a row's handle counts reuses
of its slot in its top byte, and simple_switch_CLI takes a short name only if it is unique in the whole program, where Tasuki asks that only among a table's actions.

**A binary P4Info** goes to the server as Base64, because the client's own package has no protobuf.
