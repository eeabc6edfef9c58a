# Link a switch's segments into one program for a stock switch

## The problem

Tasuki drives only its own emulator, so nobody with a BMv2 lab can use it. A stock switch runs one program, and a switch of Tasuki's
holds segments of several tenants. The first step is therefore a linker. This entry has its first design. [Driving the switches](driving-stock-switches.md) changed the frame, the base, the tables and the state.

## The design

`tasuki.stock.link` is a function from segments to one `p4.Program`, which the ordinary writer dumps.

- **The frame** has an Ethernet header of 14 bytes in front, whose addresses hold the generation, the tag, a slot and a port.
  No table runs before the parser, so the sender names the slot whose parser the receiver runs.
- **The base** has four tables. `arrive` admits a route's edge, `links` gives the live ports, `depart` picks the next edge, and `leave` counts.
- **Each segment has its own names**, `standard_metadata` included. Glue fills in that copy and acts on it, wherever a switch would.

| trap | remedy |
|---|---|
| Programs number parser errors differently. | `verify` raises its number plus 7, and ingress maps each error back. |
| `exit` would skip the base's tables. | It sets a flag, which is tested after the table. |
| BMv2 tries every checksum on every packet. | Each is guarded by its slot. |
| Lengths and truncation would count the 14 bytes. | They are corrected. With a hash of the payload, truncation cannot be, and is refused. |
| Counters of bytes include the header and the carried values. | The P4Info declares that counters count packets. |
| A parser runs before `arrive` has checked the frame. | A parser that changes a register or a counter is refused. |
| BMv2 has no `ParserTimeout`, so one tenant could hang the switch. | A parser loop that may consume nothing is refused. |
| An action's name is unique only in its table. | It is `sSLOT.TABLE/ACTION`. |

## The options

| option | outcome |
|---|---|
| Rewrite BMv2's JSON, as a prototype did | It ran, but it must renumber ids and jumps by hand, and passes on whatever it does not know. |
| Rewrite `p4.Program` | Chosen. Things are held by name, and the reference interpreter runs the result. |
| A shim of 4 bytes | Not built. Carried values lie where the Ethernet addresses belong. |
| Link each segment twice, as two banks of entries | Left until writes need it. It doubles the tables. |

One wrong guess: the walk that renames first used `__match_args__`, which a `Record`'s instances lack. It renamed nothing in them, and 25 tests failed.

## Results

Each program was cut at random, and compared with the unsplit program on the reference interpreter. Generated tenants shared their switches.

| programs | the linked programs ran on | packets | different |
|---|---|---|---|
| 357 generated, of which 107 use every construct | the interpreter | 7,140 | 0 |
| 140 generated | `simple_switch` | 2,800 | 0 |
| 26 generated, with shards and no forks | the interpreter | 520 | 0 |
| the 7 of 16 real programs that are not refused | the interpreter, and `simple_switch_grpc` with rows written by P4Runtime | 280 | 0 |

The other 9 real programs have clones, multicast or further passes. They are refused even if their entries have no session or group.
`simple_switch_grpc` accepted the 544 programs and P4Infos that `tasuki place --link` wrote for the real programs' fabric.
`tests/stock` repeats a part of this, and runs the three examples on all three kinds of switch. It failed for each of ten faults that were put into the glue.

Not run: packets through chains that fork, real links, and any load.
