# A relay held too much, and could stop a controller that only sends

**How it showed.** A relay kept 1,024 packet-outs of up to 128 KiB for each of a tenant's 256 streams. And a controller
that sent packets without reading its stream was stopped for good.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** Unconfirmed packets were bounded by their number alone. The leader's confirmations wait behind all that the
controller has not read.

**Fix.** A stream keeps 512 KiB of them. Once its controller has read nothing for 2 s, the oldest makes room for the next.

**Test.** `tests/wire/test_relay.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** A controller that has stopped reading may lose packet-outs when the leader changes.
