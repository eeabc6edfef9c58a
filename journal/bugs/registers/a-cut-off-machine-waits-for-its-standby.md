# Open: a cut-off machine waits for a standby on another

**Found by** a model that wrote none of the code.

**Seen.** No packet arrived between a machine's own racks during a cut of 30 s. 0.5.0 delivered them all.

**Cause.** The standby is now another machine's rack, and there is no arbiter.

**Why P112 and P186 cannot both hold here.** Let machine M have the owner and all ports, and let packets write the register.

1. M is cut off. By P186 it delivers a packet that entered after the cut, which shows a write W.
2. Nothing has left M since the cut, so W is only on M.
3. M is lost before the cut heals, as when its network fails first, or the operator replaces it. Only one machine has failed.
4. No node has W. A shown write is undone, against P112.

No protocol escapes this: M must decide in step 1, and cannot know then whether step 3 will come.

**The other design.** If the cut and the loss count as two failures, an arbiter on M would keep both promises in the letter: the owner and the arbiter would go on together.
That is how a register behaves wherever two of its three switches share a machine. It was reasoned through for this case, and not built:

| | the standby alone, as now | with an arbiter on M |
|---|---|---|
| M is cut off | Flows wait, and drops are counted. | Flows go on. |
| M is cut off, and then lost | No write is lost. | Every write since the cut is lost. |
| M crashes | No write is lost, and none is reported. | The standby cannot tell this from the row above, so a loss is always reported. |

A cut may cost time, and never a right answer, so the standby stays alone. A tenant that prefers its flows can set `copies` to 1.

**Test.** In `tests/rollout/test_idle_rack_as_standby.py`, `test_a_machine_that_is_cut_off_serves_its_own_racks` is expected to fail, and `test_a_machine_that_is_cut_off_and_then_crashes_undoes_no_shown_write` passes.
