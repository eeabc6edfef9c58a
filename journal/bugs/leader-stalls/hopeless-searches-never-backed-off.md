# On a busy fabric, a hopeless search never backed off

**Found by** a model of a lost machine, and its cause by a model that wrote none of the code.

**How it showed.** When only the control plane lost a machine, the leader tried some 20 hopeless repairs in every step, and edits took 40 s.

**Cause.** A failed search was repeated as soon as "the facts" had changed. Those had every report's news and every deployment's generations, so any rollout anywhere changed them. Listing them also walked all deployments, for each failed search in each step.

**Fix.** `rollout/view/setbacks.py` has the one rule. A search is repeated at once only if something has changed that it named: its own deployment or switch, the subjects of its reasons, or a failure or a drain anywhere.
Others' rollouts may help too, as when they free a link that no reason named. So they make it due after a quarter of the time for which it has been failing. With no change at all, the delay doubles up to 30 s, as before.
A placement may use any room, so a failed move still names everything. It has always rested for 5 s.

**Test.** `tests/rollout/test_setbacks.py`.

**Cost.** What only another's rollout makes possible is found up to a quarter later.
