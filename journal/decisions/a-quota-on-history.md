# A quota on the history of writes

**The problem.** Switches keep superseded rows for 30 to 40 s, for packets on their way. At the promised 16 MiB a second, and with a table's copy as it grows, [one tenant took about a gigabyte](../bugs/overload/padded-rows-filled-a-switch.md).
While packets were buffered there was no bound at all.

| option | outcome |
|---|---|
| A lower rate | Not built. It weakens a promise. |
| A shorter time | Not built. It drops packets that wait for a route. |
| New routes once 48 MiB are written, whose closing proves that no packet needs the old rows | Tried before 0.6.0, and not merged. In 45 s of rewriting a row of 30 KB, the largest switch stayed at 116 MiB. It bounds nothing while routes cannot close. |
| The same at 64 MiB, and a tenant's writes wait at 192 MiB | Chosen. Rewriting a row padded to 32 KB kept the full 16 MiB a second for 576 MiB. Three hosts grew by at most 336, 240 and 236 MiB, and lost no packet. |
| A marker through the routes instead of new routes | Not built. It would save a generation every 4 s for a tenant at its limit, and needs a new report from every rack. |

**A wrong guess.** The first test modified one row 250 times in each batch, and no switch grew: a batch keeps only a row's last modification. Deleting and inserting it does fill a switch.

**What it costs.** A tenant that writes 192 MiB while a failure holds its packets or its routes gets 429 until the failure ends. A tenant's deployments are renewed one at a time.
A new leader does not know of earlier leaders' writes, so for 40 s a tenant may have its quota once for each.

## Details that entries.md leaves out

These hold as of 0.7.0.

### Limits

| | |
|---|---|
| One tenant | 2,000 writes or 50,000 rows a second, where eight [usual rows](../../docs/reference/large-tables.md#which-rows-are-quick) of a long batch count as one. Beyond that its writes wait, and after 20 s get 429. Reads have as much again. After a burst of 64 MiB, its writes also wait for what they change, at 16 MiB a second. Usual rows that make a table larger than it has been do not count for that. |
