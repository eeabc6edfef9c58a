# A healed cut was noticed late, and a lasting one could pass for a slow process

**How it showed.** After a silent cut of 17 s, packets were still dropped a second after the healing, and controllers took up to
3.6 s to reach their switches.

**Cause.** Probably the kernel's back-off between SYNs. Besides, by the code, a busy node whose TCP alone was cut got a slow
process's patience of up to a minute.

**Fix.** A dial makes a fresh attempt four times a second, and gives up after 5 s. A connection whose segments go unacknowledged
gets no such patience (`tasuki/net/tcp.py`).

**Test.** `tests/wire/test_tcp.py`, which tests those parts, and no whole cluster.

**Cost.** Four SYNs a second for each dial into a cut.

**Found by.** Following the reviews' leads, or mending their finds.
