# Open: a cut of only the leader's machine has lost packets

**Seen.** The leader's machine, with its controller, was cut off from the nodes for 20 s. No link between nodes was cut, and no node died.
46 packets of four streams were lost within 0.3 s, all to or from one rack, and were counted as `switch_failure`. That was once in 18 such
cuts, on full cores, at 1ea91db3.

**Cause.** Not traced. They were lost as another controller first configured that rack's pod, whose nodes the leader had taken for down.

**Fix.** None tried.

**Test.** None shows it. In the simulator, 231 cuts of a pod and other nodes from the control plane, which returned in stages, lost
nothing. In 148 of them a controller was lost too.

**Found by.** The promise check.
