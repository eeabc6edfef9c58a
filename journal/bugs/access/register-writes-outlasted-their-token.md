# A batch of register writes was unbounded, and outlasted its token

**How it showed.** A batch could fill or clear one register 100,000 times, and went on writing after its token had ended.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** Every update was carried out, and the token was checked only before each register's first piece.

**Fix.** Updates that a later one to every cell overwrites are left out. The token is checked before each piece.

**Test.** `tests/control/test_register_writes.py`.

**Cost.** None.
