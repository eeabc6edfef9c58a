# Fitting freeRtr

freeRtr's `router.p4` is the one real program that is refused. It needs 82 to 86 bytes, and the budget leaves 45 beside the tag and its envelope.
**It is still refused. The best split found carries 65 bytes**, after 20 to 35 s of search, and a cluster searches for less.

## What crosses

It takes five segments, because its chains of dependent tables are long. The four cuts of the best split carry 5, 33, 60 and 65 bytes.
The worst packet on the last cut is sent 870 bits, and its frame has room for 371. Of the 870, 512 are two pairs of IPv6 addresses, which
NAT, a bridge's tunnel or SRv6 have written. The deciders, which say which values a packet is sent, take up to 145 bits. Leaving any one value out saves at most 19 bits,
since another packet is then the worst.

The figure of 29 bytes by whole fields counts no header that the program has added, and no validity bit. Here such a header counts unless the packet is sure to leave with it.

## What was tried

Single runs, with the search's patience lifted.

| attempt | bytes |
|---|---|
| More time: 40 s | 70 |
| 110 s, with eight seeds, of which five ended within 150 s | 68, 69, 70, 71, 76 |
| Without `grow`; `park`; `recompute` | 85; 117; 123 |
| Segments that cost next to nothing, and prices that learn each worst packet but not what the link needlessly sent in it | 78 |
| **New prices also start from the best split that has been measured**, and not only from the best by the old prices | **65** |
| On that split: a decider must decide 24, 64 or 128 bits, in place of 8 | 67, 78, 84 |
| On that split: one or four flags for each case, in place of two | 64, 97 |
| On that split: conditions of up to 400 gates, in place of 48 | 95 |
| Every action argument of over 16 bits cut to 4 bits, which changes the program | 42 after 14 s, 34 after 56 s |

The row in bold is kept. Before it, the search went from 70 bytes to 132 and 147 once its prices had changed. On 24 chains with 3 s each it changes nothing: 376 bytes in all, with it and without.

The wrong guess was that finer conditions would help. They made the cut wider, probably because the bound on its worst packet is then no longer proved.

## What would fit it

The last row stands in for carrying a row's number in place of the row's wide arguments, and shows that nothing else is in the way. It is optimistic, since a row's number takes 10 to 16 bits.
To run the table again behind the cut does the same where stages allow, and the search does that with a dozen tables. But a repeated table takes the tables that make its key along, and the last two segments are full.
A lookup by row number would depend on nothing, and so fit in a first stage.

It was not built. Each such table needs a companion whose rows follow every write within one revision, and numbers that stay with a row while packets are between the two.
That changes entries, writes and banks, and ends the rule that a segment's entries are the source's.
