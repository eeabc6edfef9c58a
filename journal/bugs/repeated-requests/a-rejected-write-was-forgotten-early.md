# A write that got 409 was made by a copy a minute later

**Seen.** Found by a model that wrote none of the code. It took 300 more refusals and 60 s. The manual promises some 4,000 such answers, however late the copy.

**Cause.** A rejected write was the one refusal that was not stored with the others. It had only a receipt, of which a deployment keeps 256.

**Fix.** The exception is deleted.

**Test.** `test_a_rejected_write_stays_rejected_without_its_receipt` in `tests/control/test_submitting.py`.

**Cost.** A rejected HTTP write with a key takes a second commit.
