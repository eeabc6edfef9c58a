# A planned stop filled the store for good

**Seen.** With a quota of 32 MiB, a stop stored a register of 18 MiB and said that all was saved. No orchestrator could lead again.

**Cause.** Only backups asked for room for their cells, and a checkpoint was begun whether or not it could fit.

**Fix.** Stops and lone owners store cells only if their checkpoint fits too. A stop that lacks room fails, and leaves the cells on the switches. The ledger begins no checkpoint that cannot fit, which also covers the cells that ended processes have left: those have no other copy, and are never turned away. A restore writes only what differs.

**Test.** `tests/control/test_store_room.py` and `tests/store/test_term.py`.

**Cost.** Such a stop does not save the registers that would have followed the large one, nor the final counts. A lone owner's cells that do not fit have no copy. A restore still asks for no room.

**Found by.** A model that wrote none of the code.
