# A busy relay dropped a healthy leader

**Seen.** Found by a model that wrote none of the code. With 100 calls open, `tasuki connect` cancelled them all every 4 s, and most never ended.

**Cause.** The relay's probe shares the calls' connection. It waited for a place on it, or for window, and its time-out was taken for the leader's silence. On a slow link it also waited behind the calls' bytes.

**Fix.** Calls leave eight places free for probes. A probe's time does not run out while either end keeps returning window, which only a peer that reads does.

A connection of its own for the probe was turned down. It would not notice that the calls' connection alone has failed, as when a firewall forgets an idle one. To take any received byte for a sign of life was turned down too: a trickle of packet-ins would hide a cut in the other direction.

**Test.** `tests/wire/test_shared_connections.py`.
