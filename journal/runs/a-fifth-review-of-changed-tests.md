# A fifth review of changed fault tests

A model wrote this review, and none of the changes. It covers `c582bb12` to `b095e286`, and the named files since `9e182ba7`.
The question was whether each test is as strict as the one that it replaced. Where that was in doubt, the old form was run on the new code, on a heavily loaded machine.

## Weakened, and restored

| test | what had changed | now |
|---|---|---|
| `rollout/test_keepers.py`, an owner is paused while its standby is reprogrammed | Rides were turned off. | **The old form fails with rides.** Four packets from round the pause are lost and counted, and the writes of two are undone. Nobody had seen those, so the promise holds, but the old test allowed no undone write at all. It stays for detours. A new one holds rides to: no shown write undone, no more writes undone than lost packets had made, and no loss beyond a second. |
| `rollout/test_healing.py` | An expected failure had rides turned off. | It has the default policy again, and fails as before. |
| `rollout/test_recalls.py` | An edit was no longer tried with a detour. | All four cases pass. |
| `rollout/test_min_copies.py` | Only a policy that is off by default was tried. | The default is tried too, and keeps two copies. |
| `rollout/test_lone_holders.py`, `test_drain_plan.py` | Rides were turned off. | Their faults and the blocked drain run both ways, and pass. Two tests of the drain are about detours themselves, and stay so. |
| `stock_agent/test_failures.py` | A pause of 5 s, and not 10 s | It is 10 s again. All pauses pass. One restart failed, as is told below. |
| the same | Cables were mended before the edit. | **The strict form fails**, and is kept as an expected failure. |
| `stock_agent/test_rollouts.py`, a planned stop | It waited until all killed agents were back. | It also starts at once, which passed seven times of seven. |

## As strict

| test | why |
|---|---|
| `writes/test_failing_feeds.py` | It runs with rides and without, to the same limit. |
| `rollout/test_shown_counts.py` | The tolerance is the same. A simulated rack reports only with news, so without that second its counts really are 22 s old, as is shown. |
| `rollout/test_health.py` | The verdict is still exact at each tick. The *product* promises less: a ride is `degraded`, as the documents say. |
| The simulator's `check_links` | It only adds load. A ride's load is the planner's own figure, though, and is not worked out from the paths. |
| `emulator/node/test_grown.py` | The rig has no leader to replace routes that are rightly reported cut. What is asserted is unchanged. |
| `emulator/datapath/test_datapath.py`, two frames and 320 KB | The old workloads still pass on sockets. They fail only on rings, which are new: by reading, one round takes whole frames there, and leaves no backlog. |
| the same, packets that await a probe | The design changed: Python now turns them onto the backup. Three tests assert their order, the backup's size limit and the counts. No one test follows them all the way. |
| `emulator/node/test_backlog.py` | Its models pass on a notice that real racks now get. Limits and workloads are the same. |
| `emulator/device/test_loader.py` | Each old fault has a counterpart in the shared loader, and there are four more. |
| `cli/test_demo.py` | Only the stock lab starts further sessions. The search must now find the running processes, too. |

## Left in doubt

- `test_fast_path.py`, packets that Python releases. Its forcing line kept the datapath's packets in a second queue. Both now share one outbox, so that state is gone. Nobody has shown that the test still catches a planted fault.
- `simulator/rides.py` draws more drains and registers, but storms for 8 s and not 10 s, with half as many lasting drains. The old draws were not run again.

## Bugs that got a row

- **An edit gets 503 for as long as a maintenance lasts**, with rides or without. The placer keeps finding a placement that the gate refuses for lack of SRAM on a switch with an old copy. Each refusal is taken for a lost race. Why they disagree is not traced.
- **An edit on stock switches waits for cut cables.** It had not gone live after 20 s with an idle switch's cables cut, the owner's, or a relay's just before it. It took 1.2 s once packets had gone round that relay first.
  With the owner's cut, nothing was delivered, and the deployment was shown as `healthy`.
- **Stock links stay broken.** That relay's cables were cut for 32 s. 12 s after their return all three links were still broken, and the edit still waited.
- **Flows did not resume within 60 s of a stock switch's restart**, in two of five runs of `restart_the_switch` on the interpreted lab. One victim was a relay, whose case has no pause, and one an owner.
  The three that passed were run afterwards, with fewer tests beside them, to see whether the pause mattered. So these cases can fail under load. Not traced.
- A ride that stalls with no leader, from [the lease's runs](../decisions/a-lease-at-the-ingress.md#what-is-open). It needs that patch's draws, so it has no test.
- A false count gap, which `--ports` seed 910021 showed on earlier code. That seed passes now, but no mend is known, so its draws may only have changed.
