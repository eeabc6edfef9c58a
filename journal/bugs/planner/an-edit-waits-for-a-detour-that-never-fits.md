# An edit waited for a detour that never fitted

**Found by.** The simulator: `--paths` 27 at 2dc202ff, and 9100115 at 25fefe84.

**How it showed.** Once all faults had ended, an acknowledged edit still waited for a drain whose detour lacked room.

**Cause.** Routes that are laid while another deployment's repair has their reserved links take other links. They go round no switch, so nothing that returned ever ended them. They held both rooms for good.

**Fix.** While anything lacks room on a link, such routes return to their reservation (`rest.is_off_its_reservation`). With this and the back-off applied to 25fefe84, 9100115 comes to rest. Two deployments that each sit on the other's full reservation would still stay: no seed has shown that.

**Test.** `tests/rollout/test_borrowed_links.py`.

**Cost.** One more generation for such a deployment.
