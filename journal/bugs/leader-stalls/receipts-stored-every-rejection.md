# A receipt stored every rejection of its batch

**How it showed.** A keyed batch with 100,000 rejected updates left a receipt of megabytes, and a deployment's last 256
are kept.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** Each rejection was stored with its message, though no answer explains more than ten.

**Fix.** The first ten are kept whole. Of the others only the codes are, compressed.

**Test.** `tests/writes/test_log.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** A receipt has the new field `packed_codes`, with a default.
