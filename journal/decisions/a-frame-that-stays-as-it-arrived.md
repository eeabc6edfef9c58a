# A frame that stays as it arrived

**The problem.** The design had each segment edit the frame, and tell the next which headers it now holds. Reading
the corpus showed three troubles with that. switch.p4 emits 67 headers, so the validity bits alone are 9 bytes. Its
parser copies addresses and ports into metadata, which a segment that cannot parse must be handed. And the bytes on
a link are measured against the longer of the packet's arrival and departure, so a header that one segment adds and a
later one removes counts too. A bound on that for *every* packet is the lesser of all that can be added before the cut and
all that can be removed after it, which for a program with tunnels is far beyond the budget.

| option | what happened |
|---|---|
| Edit the frame, and carry validity | Not built, for those reasons. The outside estimates use it, and leave all three costs out. |
| Keep the frame, parse it again in each segment, and do all edits in the last | Kept. The bound is exact by construction, and parser errors, varbits and checksums over the payload need no cases. |

Deferring edits only works if deferring is cheap, so the whole program is run symbolically, and `add_header` in one of
twenty actions crosses as five bits. Renaming and recomputing then came without further work. Analysis and emission take
0.3 to 0.4 CPU seconds for 400 generated tables, and 0.6 to 0.7 for switch.p4, on a heavily shared machine.

## What I got wrong

**Real parsers loop.** I had planned to refuse a loop that fills no stack as exotic. The first run on the corpus stopped at
ONOS fabric: Ethernet over MPLS goes back to the Ethernet state, and overwrites what it extracted. Unrolling to the MTU would take about 84
rounds of shadow headers. Instead each round is appended to one wide number, and written out as headers of 1, 2, 4 and more
bytes (`parsing/loops.py`).

**New headers were dear.** NetCache fills up to 128 bytes of new headers from registers. In a frame that cannot grow, it carried
60 to 66 bytes, where the outside estimate is 2. The `ahead` pass sends such headers early where it can show that the
packet loses none, and that gave 7. Its first version gave 90: the search took the room for granted, and put the tables that
decide whether there is any after the cut. Now the room is a value that is live until they have run.

**What is still lost.** ONOS fabric-full carries 29 bytes against an estimate of 22, and UP4 5 against 3. Both build a
tunnel header in packets that may also lose one, so nothing goes ahead. Bounding the net growth of a packet, instead of
asking that nothing be removed, is the next step.

## What the tests found

The 16 corpus programs gave their recorded packets at the first attempt, and 2,000 programs from a generator written to exercise the passes showed nothing. The
faults came from the engine's generator, which was written for another purpose and knows nothing of them:

- A **lookahead** sees a header before it is extracted, so bits that no table reads could still steer the parser. Parking in
  them mangled packets in a few programs of each thousand.
- A checksum over `ingress_port` was summed with the later segment's port.
- A meter whose index is out of range leaves its target alone, and a signed saturating target then saturated twice.

Two more came from checks that compare no packets. A test that a segment needs no more stages than the search allowed found
that sharing glue between tables adds dependencies which the bit-exact analysis does not see. A check that every result a segment
reads has a source found an overlay chosen by the outcome of a table whose outcome had been pruned. That one would have
read as 0, and 1,500 random programs had not shown it in a packet.
