# One tenant's idle counters slowed everyone's edits

**Seen.** A check of the data plane drained and returned the switches of a deployment whose counters had one to three million cells in use.
From then on another tenant's edits took 1 to 10 s, and not 0.2 s.

**Cause.** A switch repeated the counts of its retired segments in every report, until it was reprogrammed. The leader decoded them each time,
and stored them again with the switch's packet counts.

**Fix.** A report only names the segments whose counts its stream has carried already, and the leader puts them back from the last report. That needs no word
that they are stored: no report of a stream is skipped, and each new leader or controller has a new stream. In the store they have a key of their own.
The check's edits then took 0.2 s before and after.

**Test.** `test_idle_counters_are_not_repeated_in_every_report` in `tests/control/domain/test_honest_switch.py`, and
`test_idle_counts_are_stored_only_when_they_change` in `tests/rollout/test_counters.py`.

**Cost.** None. They are still decoded once for each new stream.
