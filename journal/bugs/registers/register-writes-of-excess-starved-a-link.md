# The register writes of excess starved a link

**How it showed.** A tenant sent 1,200 times its demand, and each packet wrote a cell of 2 KB. Another lost 8 to 17% as `link_overload`.

**Cause.** Only the writes of the demand are reserved for. The rest were neither marked nor paced.

**Fix.** Writes wait in their deployment's queue, and get only its share. Once that queue is half a second long, notices limit the
deployment's excess at its ports, down to one packet a second if need be.

**Test.** `tests/forwarding/test_outbox.py` and `tests/emulator/node/test_backlog.py`.

**Cost.** Writes are never dropped, so only notices bound their queue.

**Found by.** The independent review of the packet engine in 0.3.0.
