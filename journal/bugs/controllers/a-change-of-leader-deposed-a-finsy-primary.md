# A change of leader deposed a finsy primary

**Seen.** Found by a model that wrote none of the code. A backup whose stream was back first became the primary, and the true primary's stream ended.

**Cause.** The backup was told that there was no primary, although the leader awaited one. finsy answers that by bidding the highest id.

**Fix.** An awaited primary counts as the primary in all that others are told, until it is given up. Roles that have none are stored as vacant, so the next leader awaits nobody there. A new stream's bid for an awaited id gives the holder's relay 4 s. To hold back the backup's answer would have blocked its reads.

**Test.** `tests/p4runtime/test_finsy_pair.py` and `test_arbitration.py`.

**Cost.** Backups hear only after 35 s of a primary whose relay was killed. A restarted primary waits up to 4 s.
