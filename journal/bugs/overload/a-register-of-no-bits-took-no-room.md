# A register of no bits took no room

**Seen.** Found by a check of the clients' interfaces, with JSON that p4c would not write. A register of 0 bits and 100 million cells took 500 MB of a shared switch, and a larger one got a bare 500.

**Cause.** A register is charged its cells times their bits, but a switch keeps a word for each cell.

**Fix.** A cell is charged one bit at least.

**Test.** `test_a_register_of_zero_bits_takes_as_much_room_as_a_register_of_one_bit` in `tests/fabric/test_cost.py`.

**Cost.** None.
