# A write was called live while another deployment's routes served its ports

**Seen.** A deployment was deleted and made again, a machine was cut off, and a backup was restored. A write got 200 and the state was `live`, while two ports ran the program that had been restored away. A new deployment on the ports of a deleted one needed no restore for that.

**Cause.** Writes waited only for their own deployment's old routes. A rack goes by VNI.

**Fix.** Writes and versions ask one function which closed routes of others may still serve their VNIs. A restore records the VNIs and documents of the routes that it ends, and `live_version` is null while a cut-off rack may run something else.

**Test.** `tests/rollout/test_restores_beside_a_cut.py`.

**Cost.** Such writes wait for the rack, or name its ports, as others do.

**Found by.** A model that wrote none of the code.
