# Reading a large register killed both its switches

**Seen.** A tenant read three registers of 8,388,608 set bits once, and owner and standby died of their hang detectors. A planned stop did
the same, and said "All is saved".

**Cause.** A switch walked every cell in Python on its event loop, and answered in JSON.

**Fix.** Cells travel in compressed pages of at most 65,536 words (`forwarding/pages.py`), for reads, traces, clearing, saving and
restoring. Saved pages go to a switch one by one, so they need not fit one message.

**Test.** `test_a_large_register_is_read_in_parts_and_outlasts_a_planned_stop`, in `tests/cluster/test_large_registers.py`.

**Cost.** `GET /registers` gives a large register in parts, which are not of one instant. The stored format has changed.

**Found by.** The independent review of the store in 0.3.0.
