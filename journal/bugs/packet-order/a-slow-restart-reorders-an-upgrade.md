# An upgrade reorders the flows to a rack that is slow to restart

**Seen.** Found by a model that wrote none of the code. With the rack's new process paused for 8 s, about 4,200 packets were passed by their own flows, in 4 runs of 4. None was lost, whereas 0.5.0 dropped them.

**Cause.** By reading: after 5 s the leader lays routes that invite the rack. Its switch then has two lots of one flow in one generation, and nothing orders them.

**Fix and test.** See [the entry of the fix](../buffering/a-slow-restart-reordered-an-upgrade.md).
