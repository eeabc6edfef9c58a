# Fabrics nobody had seen

[A family nobody had seen](a-family-nobody-had-seen.md) tried new programs, but had no edits, no `max_hops` and only a
small fabric. So a second generator was written from the input formats alone, before any look at the compiler or the placer.
It is not in this repository.

## The inputs

Eighteen v1model programs, compiled by `p4c-bm2-ss`. Each has five versions, and 48 packets whose fates were recorded on
`simple_switch`. An edit grows, inserts, removes or renames tables, adds a key or a register, changes entries, moves a port or
changes the demand. Tenants have 2 to 40 ports, and 1 to 3 copies.

Three fabrics: a 16 by 16 torus, twenty rings of 13 switches joined in a ring, and a WAN of 280 switches whose sites have one
uplink each. Each also has a smaller form, of 143 to 190 switches. All mix four models: 55% have 12 stages, 20% have 20, 15%
have 8, and 10% only forward.

Each tenant has a planted placement: its tables cut in source order, on switches that no other segment shares. Links have twice
the planted load, and at least twice the upper quartile of those loads. Twelve tenants have a `max_hops`, 0 to 3 above their
planted route. The drain takes a twentieth of the switches and leaves the rest connected. **Room for its detours is not planted.**

## Bytes

These include the tag. The reference is an outside search over whole fields, alone on switches of 20 stages. So it needs fewer cuts
than a split for the plentiful model, and it lets added headers travel free. The default had 20 s on two cores of a loaded machine.

| program | what it is | reference | plain, torus | default, torus | default, rings |
|---|---|---|---|---|---|
| acl | 26 ternary tables with IPv6 keys of 306 bits | 6 | 7 | 4 | 4 |
| bigsketch | nine registers of a megabyte, chained through hashes | 2 | 2 | 2 | 2 |
| billing | sixty counters and meters | 4 | 5 | 3 | 3 |
| braid | five interleaved chains of 32 tables | 13 | 14 | 13 | 13 |
| conntrack | registers read early and written four tables later | 2 | 4 | 2 | 2 |
| deep | one chain of 56 tables | 5 | 6 | 5 | 5 |
| dual | both kinds of address in 128-bit metadata, IPv4 options | 36 | 38 | 4 | 4 |
| edge | forty ports | 2 | 5 | 5 | 5 |
| egress | most tables in egress | 4 | 7 | 5 | 5 |
| flags | 300 independent tables, each of which sets a bit | 4 | 19 | 6 | 6 |
| mesh | fourteen layers of twelve tables | 2 | 12 | 2 | 10 |
| one | two tables, three copies | 2 | 2 | 2 | 2 |
| rows | a table with 50,000 rows | 2 | 2 | 2 | 2 |
| select | twelve action selectors and profiles in a chain | 6 | 9 | 7 | 7 |
| sketch | twenty rows, chained through hashes | 6 | 17 | 4 | 4 |
| stacks | ten rounds of MPLS push and pop | 7 | 16 | 5 | 14 |
| tree | a binary tree of branches | 2 | 7 | 4 | 4 |
| whale | tables that each fill most of a switch's memory | 6 | 11 | 6 | 6 |

`tasuki place` refused nothing on nine fabrics. The plans for three of them were checked on `simple_switch`, with no fault.
The default never carried more than `plain`. `mesh` and `stacks` differ by fabric because only on the torus did they get
leftover large switches. A running cluster gave them 10 and 14 bytes, on the torus too. An edit of `stacks` took it to 16, and
needed 0.75 to 1.5 s of processor time. The other programs' edits needed a third of a second at most, and added no byte.

## Live

| fabric | edits | refused | packets | drain |
|---|---|---|---|---|
| torus | 36 | 0 | 96,836, none lost or wrong | ready in 14 s |
| WAN | 36 | 0 | not judged, no drop counted | **1 of 14 switches blocked** |
| small rings | 54 | 0 | not judged, no drop counted | **1 of 7 switches blocked** |
| small rings, no drain | 36 | 0 | 29,368, none lost or wrong | |

The check gave up on a drain after 90 s, before it had judged the packets. The machine had a load of 200 to 550 on 32 cores, so
the waits, of up to 70 s, say nothing about the design. With the real leader and simulated nodes, on the smaller fabrics,
39 edits one at a time took about 3 s at the median, and 5 s at worst.

## Two banks were loaded only to be counted

An edit of entries keeps its segment if both banks fit together. The leader loaded the old bank to find that out, and then each
host did. For 54,000 rows that took 0.6 s each time. Banks are written in one spelling, so they are now compared as text, in 0.1 s.

Such a tenant still pays about 0.8 s in the leader for every edit, even one that only moves a port, and as much on each host that
takes its bank. The host takes no other change meanwhile, so others who cross it wait too. A first measurement said 2 to 6 s, but
that harness had left Python's garbage collector on, which the workers hold back.

## Drains that stay blocked

A drain moves the deployments that have a copy on its switches. The others detour between the hosts that they have. On a Clos
that is enough. On a ring there is one other way, and a chain may already cross it back and forth: one tenant had 415 of that
link's 580 Mbit/s. With simulated nodes three of four such drains stayed blocked, at one switch each. For both sizes of rings,
`tasuki place --down` fits everyone, on the larger with `max_hops` removed. So the room exists. For the WAN that is not known:
the same run had not ended after 80 s on one core.

The obvious remedy was built: place again, one at a time, each deployment that crosses a switch which a full link blocks, and keep
the result if it avoids that switch. It mended a small made-up case, and **none of the three real ones**, so it was dropped.

- On the rings, a tenant that did not cross the switch at all held 396 Mbit/s of the full link.
- On the WAN, four tenants had no path round the drained switches within `max_hops`. A detour may be longer, but a placement may not.
- A deployment on a detour keeps its primary paths reserved. On one of the full links that was 143 Mbit/s which nothing used.

A real remedy would treat the detour as a claim on links, and move whoever holds them, as [making room](../decisions/making-room.md) does for
an edit. For now the reason names the deployment whose detour does not fit, and [promises](../../docs/reference/promises.md) states the limit.

## What it does not show

The programs share one author and one parser. Each flow has one recorded packet, and only three programs show a register in their
output. Nothing failed during the runs, and no program came near the budget.
