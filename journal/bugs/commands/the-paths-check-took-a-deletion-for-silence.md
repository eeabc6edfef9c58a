# The simulator took a deletion's drops for those of a silence

**Seen.** `--paths` seeds 41001200, 41001285, 41001439 and 41001578 failed with "silence alone has dropped". In each, the deployment had been deleted in the 0.1 s before.

**Cause.** The check was wrong. A deletion [drops its waiting packets at once](../../../docs/design/forwarding.md), as its tenant has asked.

**Fix.** That check leaves out a deployment from the moment that its tenant deletes it. It runs at every tick, so drops before that still fail it.

**Test.** Those seeds.

**Cost.** None.
