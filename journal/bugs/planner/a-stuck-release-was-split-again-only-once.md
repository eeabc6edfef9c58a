# A release that was stuck was split again only once

**How it showed.** A review of the fix for [a drain that never tried a smaller split](a-drain-never-tried-a-smaller-split.md)
found it. A drain was blocked while the smaller switches were under another maintenance, and stayed so when that
had ended, though a smaller split then fitted. And where a smaller split was turned down for its bytes, the deployment's
warning said so for 5 s. After that it spoke only of stages, with a remedy that was no use.

**Cause.** Making room and splitting again take long, so they were tried only until the release was reported as stuck.
Later tries placed the old split alone, and their reasons replaced the first.

**Fix.** Both are tried again once a switch has come back or a deployment has gone. Another's edit may free room too, and
starts a search after 30 s, and after twice as long each time. Other tries keep the reason that was found against other splits.

**Test.** Three in `tests/rollout/test_splitting_again.py`.

**Cost.** One more search for each stuck deployment after such an event, at least 5 s apart.
