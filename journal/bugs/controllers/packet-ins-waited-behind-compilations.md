# Packet-ins waited behind compilations

**Seen.** Found by a check of the controllers' interfaces. A dry run of 3 s, just after an edit, cost a fifth of that run's packet-ins.

**Cause.** A version's P4Info is worked out in a splitter when its first packet-in comes, and took its turn behind all that the tenant was
compiling.

**Fix.** Those jobs have turns of their own.

**Test.** `test_a_pipeline_is_loaded_while_compilations_take_every_splitter` in `tests/control/test_workers.py`.

**Cost.** There can be up to twice as many splitter processes.
