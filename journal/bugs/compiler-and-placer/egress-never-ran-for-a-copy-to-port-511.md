# Egress never ran for a copy to port 511

**Seen.** Suspected in a review of the compiler, and then reproduced against `simple_switch`. There, egress counts, clones or recirculates a
replica for port 511 like any other. Here it did nothing.

**Cause.** A copy's port is put in `egress_spec`, where 511 means a drop at the queue.

**Fix.** Such a copy passes the queue by port 0 with a mark, sees `egress_port` as 511, and is dropped after egress. Programs whose egress
could leave no trace of it are rewritten as before.

**Test.** `test_egress_runs_for_a_copy_to_the_drop_port_which_then_goes_nowhere` and the next, in `tests/p4/test_replication.py`.

**Cost.** One more bit may be carried in a program that makes copies, and whose egress has state or asks for a pass.
