# A burst of digests overran its ring, but only on a machine with cores to spare

**Seen.** `test_a_burst_of_digests_beyond_their_rate_is_sent_later` waited 600 s for some of its 10,001 digests, once, in a run beside 12 other clusters.
That run kept no status, so the cause was found by reproducing the symptom.

**Wrong guesses.** That load or a stall loses digests, on the way from the queue to the stream.

| on three cores of a crowded machine | time to send the burst | runs that missed digests |
|---|---|---|
| as it was | 1.3 to 3.4 s | 0 of 22 |
| with random processes stopped for 20 to 600 ms | 1.6 to 3.2 s | 0 of 14 |
| without the 20 ms batches that racks gather on a crowded machine | 0.15 to 0.44 s | 13 of 13 |
| the same, where racks still gathered batches for the rate | 1.1 to 1.3 s | 0 of 4 |
| after the fix, with no batches | 0.16 to 0.24 s | 0 of 25 |

Load hid the fault. The test sends 100 frames and waits for them, so batches of 20 ms hold it to 5,000 a second.

**Cause.** A segment's ring held 4,096 digests. The collector rests ten times as long as it has worked, at about 5 µs for each digest. Above 20,000 digests a second
each rest is therefore longer than the last: 26, 40, 74 and 107 ms in one run, after which 4,200 were waiting. Between 104 and 2,504 digests were overwritten, and were counted as
`digest_over_rate`. Nothing had stalled.

**Fix.** A ring holds 16,384 digests, so a burst of that size is whole however late the collector comes. A poll still takes at most 4,096, so it holds up the event loop no longer than
it did. A change of routes empties only the rings whose segment or version changes. A stock switch's own ring still holds 4,096, and its agent now says which records it has.

| option, not built | why not |
|---|---|
| Let the collector save up its tenth of a core, and spend it on a burst. | A burst would still be lost whenever Python's thread lacked a core for 70 ms. |
| A ring as large as the queue, of 40,000. | A segment's last digests are queued while packets stand still, and that time grows with the ring. |

**Test.** `tests/emulator/device/test_digests.py`. A test's `Controller.receive` now gives up after 120 s, with the deployment's status.

**Cost.** A ring of two-word digests takes 256 KB once it has been filled, up from 64 KB. Emptying a full ring as its segment ends takes 30 to 50 ms, up from 10 ms.
