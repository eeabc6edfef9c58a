# A large register kept a stop from saving the others

**Seen.** A stop named only the register that lacked room. After a loss of power, another deployment's cells were all 0.

**Cause.** The lack of room was raised out of the whole stop.

**Fix.** A reading now says that it `lacks_room`. The stop saves all else, and names what it could not save.

**Test.** `tests/control/test_cell_room.py`.

**Cost.** Such a stop tries for 5 s before it fails.

**Found by.** A model that wrote none of the code.
