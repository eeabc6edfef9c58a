# A move ahead of a stalled edit held a drain for good

**How it showed.** A review of the fix for [what served behind a stalled edit](what-served-waited-for-a-stalled-edit.md) added
`tests.simulator --interruptions`, in which a node is lost for good while a rollout is half done. In two of its first hundred
seeds with lost nodes a drain was `draining` for ever, with no reason. In the second, every edit of that deployment would have waited until its 503.

**Cause.** There were two.

- The version that serves found no room, and was then placed on the fabric as it would be at rest. There its own stalled
  edit had gone live, so the move was taken for one that had lost a race. It began again four times a second, and was never reported.
- The move was granted, and could not flip, since one of its racks was out of reach. Only an edit may wait for a rack, but a move did too.

Besides, only the search for room and for other splits was limited to 30 s. The first placement was not.

**Fix.** At rest a stalled edit has not taken over. A move ahead of the target that cannot flip is placed again, and after
four tries reported as stuck. And whatever keeps a wanted move from being granted, it is reported as stuck after 30 s while
the search goes on. A maintenance of eight switches or more gets 10 s longer, or a quarter of a second for each.

**Test.** Three in `tests/rollout/test_drains_end.py`.

**Cost.** Beside a silent rack a deployment may be placed again four times in vain. On a leader that needs over 30 s for a
placement, a drain may be granted while the deployment is short of a copy, or show `blocked` before it is `ready`.
