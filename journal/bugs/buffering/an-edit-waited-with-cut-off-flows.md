# An edit waited for good with flows that a drain had cut off

**Seen.** In a run of fresh seeds by the project's lead: `--liveness`, seed 4200099. Two drains had leave to drop, and one of them ended. The next
edit of a deployment that they had cut off was acknowledged, and never went live.

**Cause.** The switch that was back gave those flows a path with too little room, so they rightly stayed cut off. But all new routes of the deployment
took that path, and were turned down for it: those of a flip, and those round any other switch.

**Fix.** Such a flip or detour is routed again without the switches that have come back, as the present routes are. It is laid if it cuts off no more.

**Test.** `tests/rollout/test_cut_off_flows.py`.

**Cost.** One more routing in that case. A version whose only copies are on those very switches still waits, until it is placed again or there is room.
