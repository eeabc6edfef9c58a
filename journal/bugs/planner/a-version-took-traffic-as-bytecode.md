# A version took traffic before its machine code was ready

**How it showed.** At 3 million packets a second, the first seconds after a deployment lost packets. A smaller workload that lost
nothing lost 450,000 with the same shape once its machine code was held back for 8 s. That this was the cause at full size is not shown.

**Cause.** A generation was ready as soon as it was installed. Compilers run behind everything else, so nodes that are busy with
bytecode keep them from finishing.

**Fix.** The routes of a new version with a demand of 10,000 packets a second or more say `awaits_machine_code`. A switch then reports
them ready only once its compiler has finished their segments, has failed, or began 20 s ago. Repairs never wait.

**Test.** `tests/control/domain/test_machine_code.py`.

**Cost.** Such an edit flips later by whatever is left of its compiling.

**Found by.** Following the reviews' leads, or mending their finds.
