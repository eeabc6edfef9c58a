# Five faults of streams and repeats, whose first fixes were not merged

Models that wrote none of the code found the first four. All five are fixed.

| fault | cause | what was tried |
|---|---|---|
| A stream that is cancelled as the leader dies stays the primary. | The relay's task group raises only `UNAVAILABLE`, so `_patiently` opens the stream again. | **Fixed.** The relay repeats nothing once its controller's call is cancelled. `unless_cancelled` had mended it too, but left reference cycles. |
| A late repeat with no `idempotency-age` writes a register twice. | Nothing says how old it is, and the owner has forgotten it. | **Fixed.** [No clock ends the owner's memory](../../decisions/one-snapshot-and-a-log.md#repeats). The first try's time in the receipt had worked too, at the cost of one more write to the store. |
| A repeat writes a register twice if its cells went through the store. | The owner's memory of requests is not stored with them. | **Fixed.** The memory is part of the snapshot. Refusing repeats from before that moment had failed now and then, which was not traced. |
| A leaving primary's packet-outs enter behind the next one's. | Nothing orders the waiting packet-outs of two streams. | **Fixed.** The leader offers a role's packet-outs in the order in which it accepted them. |
| [Digests are shown as neither queued nor lost](../counts/digests-are-neither-queued-nor-lost.md). | The two counts are of different moments. | **Fixed.** Both come from one stored state. |
