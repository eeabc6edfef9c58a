# An owner that got no receipts went on taking packets

**Seen.** By the test below, at one of its seeds, once probes on backups had moved a refusal by 0.1 s.

**Cause.** Five silent switches cut an owner off from its standby and its arbiter. It stopped running packets after 0.3 s, but refused them only once a fence had been passed along its way to the standby. What it held meanwhile was later overtaken.

**Fix.** Beside a failure, an owner refuses as soon as its receipts are overdue, so that packets wait at their ingress.

**Test.** `test_a_packet_with_a_path_outlasts_several_failures…[pause-8]` in `tests/rollout/test_failures.py`.
