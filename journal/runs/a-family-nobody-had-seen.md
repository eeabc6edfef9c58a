# A family nobody had seen

A compiler that is tuned on its own generators may only have learnt their shapes. So sixteen v1model
programs were written without a look at the compiler, its documents or its generators, and run once.
These are the results of that first run, with nothing mended in between. The compiler was that of
"rollout: a large drain has everyone routed round its switches once".

## The programs

There are thirteen styles, compiled by `p4c-bm2-ss`: a VXLAN gateway, a mobile UPF, an MPLS stack, SRv6,
a key-value cache and count-min sketches in registers, in-band telemetry, nested `switch` statements on
`action_run` (dispatch), early exits, ACL cascades that share a scratch field, rewrites that a late table
undoes (late), NAT with incremental checksums, and a forest of decision trees (features). The number in a
name says how often the style's block repeats. Each program has entries, and 60 packets whose fates were
recorded on `simple_switch`. The generator is not in this repository.

## The first run

Figures are carried bytes, without the tag, on Kestrel's switches, where 46 are allowed. The reference is
an outside search over whole fields. It leaves out validity bits and lets an added header travel free, so
it can be lower than any real split. The default had 90 s, and then 10 s, on two cores of a loaded machine.
The last column is for the chains of all three plans, run on `simple_switch`.

| program | tables | reference | plain | default | default, 10 s | refused | `simple_switch` |
|---|---|---|---|---|---|---|---|
| acl-20 | 85 | 12 | 11 | 1 | 2 | no | agrees |
| acl-80 | 325 | 13 | 11 | 4 | 8 | no | agrees |
| cache-20 | 64 | 6 | 11 | 1 | 1 | no | agrees |
| cgnat-28 | 89 | 12 | 14 | 3 | 3 | no | agrees |
| dispatch-2 | 97 | 5 | 14 | 5 | 5 | no | agrees |
| dispatch-8 | 364 | 5 | 17 | 17 | 17 | no | agrees |
| exits-24 | 114 | 4 | 9 | 9 | 9 | no | agrees |
| features-24 | 172 | 3 | 31 | 1 | 1 | no | agrees |
| gateway-10 | 66 | 7 | 13 | 3 | 3 | no | agrees |
| gateway-40 | 226 | 11 | 17 | 5 | 7 | no | agrees |
| late-30 | 98 | 17 | 22 | 15 | 15 | no | agrees |
| mpls-14 | 102 | 5 | 26 | 25 | 26 | no | agrees |
| sketch-9 | 103 | 28 | 29 | 0 | 0 | no | agrees |
| srv6-16 | 100 | 5 | (47) | 41 | 43 | by `plain` | agrees |
| telemetry-24 | 96 | 6 | 15 | 6 | 6 | no | agrees |
| upf-18 | 84 | 18 | 26 | 2 | 4 | no | agrees |
| sum | | 157 | 266 (of 15) | 138 | 150 | | |

No packet came out wrong, and the default refused nothing. It never carried more than `plain`: on the
fifteen programs that both placed, 97 bytes against 266. A live cluster of 44 switches took all sixteen,
carried 43 bytes at worst, and lost or mangled none of 1,999 packets. The slowest first deployment took 36 s.

## What it found

- **The command line had no `--solver plain`.** It ended with a usage error, though the library had the
  solver. The column above comes from calling `place_workload` directly.
- **Headers that are added and may be removed again are dear.** `srv6-16` carries 41 bytes and `mpls-14` 25,
  where the reference has 5. Much of that gap may be real, since the reference does not count such headers.
  For the same reason it does not prove that `srv6-16` fits; the default's own split does.
- **A VLAN tag of four bytes seems to cost ten.** `dispatch-8` carries 17. A program of the same style that
  neither pushes nor pops the tag carries 7. The cost grows with length: 5, 9, 17 and 17 bytes at 97, 134,
  225 and 364 tables.
- **The default misses a split that a simpler solver finds.** On `exits-24` it stays at `plain`'s 9 bytes,
  and `--solver source-order` carries 7. Two guesses at the cause were wrong: it is still 9 without the
  checksum's verification, and with `exit` for each `return` in the repeated block.
- **A refusal did not name what mattered most.** `plain`'s first item for `srv6-16` is "headers that are
  added and may be removed would save 320 bits", with no header and no line.

To force more cuts, the sixteen were also placed on switches of five stages with a larger budget, in chains
of up to 33 segments. `simple_switch` agreed with all of those too, and with ten variants of the programs.

## What it does not show

The programs have one author, and share one set of headers and one parser template. Their packets are well
formed but for a few bad checksums. Entries and packets draw on the same few values so that most lookups
should hit, but coverage was not measured. Each flow has one packet in the vectors, so registers are barely
tested. There are no edits, clones, multicast groups, meters or recirculation, and no `max_hops`.
