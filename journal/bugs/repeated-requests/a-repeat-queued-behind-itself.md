# A repeated edit waited in line behind itself

**How it showed.** A review of the deadline for requests ran a client that gives up after 40 s, and asks again with the same key,
against a full WAN. Three edits of one deployment were answered after 52, 112 and 119 s, amid faults.

**Cause.** A repeat took its turn behind all edits that had come since, and only then found its receipt. A refusal has no
receipt, so it was worked out anew each time. One that took longer than its client waited would never have been heard.

**Fix.** A repeat of an edit that is still being decided gets that one's answer. After an error it goes on by itself.

**Test.** `tests/control/test_submitting.py`.

**Cost.** None.
