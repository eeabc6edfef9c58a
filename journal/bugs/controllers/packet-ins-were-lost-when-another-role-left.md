# A primary lost packet-ins when another role's stream ended

**Seen.** Found by a check of the clients and connectors. While a controller of another role came and went 60 times, the primary lacked 104
of 5,419 packet-ins, and none was counted.

**Cause.** One stream fetched for all, and its end cancelled a fetch whose frames had left the endpoint. A role that was one fetch behind
another was also passed over.

**Fix.** One task fetches packet-ins and digests for all of a deployment's streams, until the last ends. It waits 0.25 s for a primary that
has run out of room.

**Test.** `test_a_primary_gets_every_packet_in…` and `test_what_streams_share…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** A primary that stops reading delays the other roles' packet-ins by 0.25 s, once.

**Mended again.** A check of this fix found that a steadily slow primary was waited for again and again, so a prompt one lost 7%.
The 0.25 s now count from when its queue was last empty (`test_a_primary_that_stays_behind…`).
