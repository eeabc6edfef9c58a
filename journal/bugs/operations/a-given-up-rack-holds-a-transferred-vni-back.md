# Open: a machine that was given up holds back a port whose VNI has changed hands

**Found by** a model that wrote none of the code, in [a review of changed tests](../../runs/a-fourth-review-of-changed-tests.md).

**Seen.** A deployment is deleted, and its rack confirms that. The rack's machine then goes off, and the operator says so. A second deployment takes the VNI at that rack. It is acknowledged, and never becomes live.
P131 says that such a machine holds back no version. In 0.6.0 the version went live.

**Cause.** Since bec2eb87, `_racks_with_a_vni_in_other_hands` in `rollout/routing/generations.py` passes over only a rack that is known to be dead. It used to pass over one that was given up too.

**Fix.** None yet. With the old condition, a rack that was wrongly given up would drop, as `unknown_vni`, what came on a live port before it heard of the transfer. To answer the edit with 503, as for a VNI that is not released, would keep both promises.

**Test.** `test_a_new_port_on_a_given_up_machine_holds_no_version_back` in `tests/rollout/test_returning_machines.py` is expected to fail.
