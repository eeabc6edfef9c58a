# A planned stop saved registers while packets still ran on them

**Seen.** A check of the operator's tools stopped a cluster while one link had a queue of 15 s. A repeated `cluster stop` said that all was saved, and the register
came back with 1,720 of 2,716 counts, unreported. A signal alone gave up after 6 s, and lost the 1,050 packets that were still queued.

**Cause.** Only a node that closed its routes counted as progress, and not a queue that drained. The stop then read the cells, took them for final, and let their keepers go.

**Fix.** Packets that are delivered, or that their programs drop, count as progress. And a holder says with its cells whether an entry that runs on them is still open.
Such cells are stored, but their keepers stay, and the register is named as unsaved. The phase of the holder's generation would not do: that also waits for buffered packets which never run.

**Test.** `tests/rollout/test_stop_behind_a_queue.py`.

**Cost.** A stop takes as long as the deepest queue.

**Since.** A check of this fix found that only delivered packets, and the program's own drops, counted as progress. Now every drop on a switch does:
`test_it_waits_too_if_the_packets_are_dropped_once_they_have_run`. [One case is left](a-stop-gives-up-on-a-queue-for-a-failed-rack.md).
