# A closed relay kept its stream

**How it showed.** `tasuki demo` hung after its controller had left, once relays had begun to keep packet-outs.

**Cause.** The stream was cancelled just as its connection to the leader closed, and grpclib then reports only the lost
connection. The relay took that for a change of leader, and joined again for a controller that had gone, with its last bid.

**Fix.** A closed relay seeks no leader.

**Test.** `tests/wire/test_relay.py`, and the demo's.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
