# Real programs on 0.7.0

The figures for other people's programs dated from 0.3.0. They were measured again just before 0.7.0, on four cores of a busy machine, with p4c 1.2.5.20 and BMv2 1.15.10.
[compiler.md](../../docs/design/compiler.md#results) has the bytes.

## The programs

| program | source | built with | tables |
|---|---|---|---|
| PINS | sonic-net/sonic-pins at b08b0680, `tor.p4` | `-DPLATFORM_BMV2` | 98 |
| freeRtr | rare-freertr/freeRtr at 37cafe5f, `router.p4` | | 198 |
| DASH | sonic-net/DASH at 8377343f | `-DTARGET_BMV2_V1MODEL` | 138 |
| fabric-tna | stratum/fabric-tna at fd3c3f09 | `-DWITH_UPF -DWITH_INT`, and a width on the constant `0xFFFF`, which this p4c demands | 109 |
| switch.p4 | p4pktgen/p4pktgen at 2f95f218, as JSON | | |

## What changed since [0.3.0](solvers-and-passes-of-earlier-releases.md#bytes-on-each-family)

- **PINS as published is refused, at 102 bytes.** The documents said 40, against 107 for the plain split. With every table cut to 4,096 rows it takes 40 and 109 now, so the old figure was very likely of such a copy, and did not say so.
  Its tables of 655,360, 131,072 and 17,000 rows make it ten segments, and not three. Built without `-DPLATFORM_BMV2`, at full size, it takes 9 bytes, and 56 in a plain split. 0.3.0 was not run again.
- **fabric-tna runs only without its clones,** and so makes no INT report. Its ingress clone of a recirculated packet is now refused, and egress clones are left out before ingress clones are, so both go.
- **DASH takes 7 bytes, and not 3.** Not traced.
- freeRtr took 87 with no budget, and 77 within the budget's search. It was not given half a minute again.
- **None of this is new in 0.7.0.** 0.6.0 gave the same five programs the same bytes, with 77 for freeRtr, and found no split of fabric-tna either.
- On switches of 6 stages, with their clones: switch.p4 61 bytes, ONOS fabric-full 23, fabric-spgw 8 and NetCache 7. They were 47, 18, 8 and 7, but [that 47 was without egress clones](../decisions/copies-and-passes.md#what-it-costs).

## Checks

| check | outcome |
|---|---|
| `benchmarks.compiler.stf`, 5 cuts, on the tests of p4c's commit 09c15cdeb2 | 242 of 263 pass. 17 have header unions, p4c rejects 2, and 1 has a loop with no bound. 1 fails, since our runner lacks its command `mc_set_lag_membership`. |
| `benchmarks.compiler.split_fuzz`, five kinds, seeds 700,000 to 700,399, in the interpreter only | None of 1,906 differs, and 94 are refused. That is too few for a fault as rare as [one in 2,000](sixty-thousand-splits.md). |

p4c has since moved its tests to other folders. The runner found none there and exited with 0, and now says so.

## A segment's speed

`benchmarks.packets.switch_speed`. Medians of three, with ranges.

| segment | simple_switch, µs | ours, µs | times as fast |
|---|---|---|---|
| generated, 141 tables | 256 (235 to 290) | 0.90 (0.83 to 0.96) | 285 |
| generated, 168 tables | 275 (232 to 280) | 1.15 (1.10 to 1.18) | 239 |
| ONOS fabric-spgw, 137 tables | 444 (440 to 453) | 7.75 (7.63 to 7.94) | 57 |

These are not the segments of [the first comparison](../decisions/packet-engine.md#against-simple_switch), where fabric-spgw ran whole, in 0.97 µs. ONOS fabric-full was the worst there, at 41. Its run was ended for lack of time.
