# A capture missed the deliveries of its first packets

**Found by** a model that wrote none of the code, on a running cluster. [An earlier fix](a-capture-said-that-dropped-packets-left.md) caused it.

**How it showed.** At 10,000 packets a second and with no fault, 20 of 240 captured packets neither left nor were dropped. 0.7.0 showed all as leaving.

**Cause.** A frame has left only if its rack saw it. Racks and switches were asked to sample at once, so a switch could begin first, and a capture keeps the earliest packets.

**Fix.** The racks begin before any switch is asked.

**Test.** `tests/control/test_capture_order.py`.

**Cost.** One more round trip to the racks.
