# A paused rack lost a live port's packets, if its VNI had had another user

**How it showed.** A rack was paused, a deployment was deleted, and an edit of another took its VNIs and was called live. Of 100 packets sent
then, none arrived and none was counted. If the deletion was over long before the pause, all 100 were dropped as `no_path`.

**Cause.** In the first case the rack woke with the old entrance open, and took the packets for the deleted deployment. The leader had asked only
whether they could get past the rack's switches. The second was a bug of [an earlier fix](a-new-deployment-got-earlier-packets.md): a rack
never forgot who last had a VNI.

**Fix.** A version is not live while a silent rack may have one of its VNIs open for another. And a rack forgets a VNI's last user once it has
run for 2 s with no packet on it.

If the rack fell silent before that, the port was still called live while its packets were dropped. So a rack now reports the last users that it remembers,
the leader stores them, and the version is not live while that rack is silent.

**Test.** The last four of `tests/rollout/test_late_ports.py`. `test_a_rack_that_wakes_gives_a_vnis_new_user_nothing…` had asked for that false `live_version`,
and now asks only for the flip.

**Cost.** Such an edit's `live_version` waits for the rack. A former user's hosts that were quiet for 2 s, and send again while the rack is silent,
reach the new deployment, as anyone's would on a VNI that nobody has had. `senders` keeps them out.

**Found by.** A review of the fixes for failures.
