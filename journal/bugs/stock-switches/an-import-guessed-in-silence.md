# `fabric import --stock` guessed a device and a port in silence

**Found by** a model that wrote none of the code.

**How it showed.** A containerlab command had `--device-id $ID`. The fabric got device 0 and port 9559, with no note.

**Cause.** An option that could not be read was taken for an absent one.

**Fix.** It is an error that names the node and the option. Variables are not expanded, since both containerlab and the container's shell may define them.

**Test.** `test_a_lab_that_lacks_something…` in `tests/stock/test_import.py`.

**Cost.** Such a file must be edited before it is imported.
