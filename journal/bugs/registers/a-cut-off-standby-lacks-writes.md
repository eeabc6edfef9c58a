# Both holders of a register can run in a partition

> **Mended in 0.5.0** by [terms and an arbiter](../../decisions/terms-and-an-arbiter.md). What follows holds only of two voters.

**Seen.** In the simulator, with cuts and no crash, a counting register repeats some numbers. The loss is reported. The promise check and a review of the fixes for registers saw it too.

**What was mended.** [A packet leaves its owner](an-owner-ran-on-before-it-noticed-a-cut.md) only once the standby has its writes. [A dead relay](a-dead-relay-ended-replication.md) no longer ends
replication. [A standby that has missed writes](a-stale-standby-stood-in.md) does not stand in. And [at most one holder goes on](both-holders-ran-in-a-partition.md) once it has noticed a partition.

**What is left.**

1. A leader makes an owner of the holder that it can reach. If that is the one that stopped, because the partition cut the two routes only at its own domain, the other is still running.
2. Where both routes must cross one switch, a break [at that switch](a-shared-switch-let-both-holders-run.md) stops neither holder, or one dead relay would stop the deployment. With only one route, no break does.

**Why these have no fix.** A machine without power, and one that is cut off, look the same from outside: silent. Take a cell that two flows share, and a partition with a holder and a flow on each side.

- If the other side has lost its power, a side's packets have a path, and the fifth promise forbids dropping them. So the side with the leader must go on, whichever holder it has.
- A holder that has lost only the other holder must go on with no leader, since backups cover any one failure. It cannot tell that from a partition that has the other holder, and the leader, behind the same links.

So both run, and one side's packets miss the other's writes. To stop either breaks the fifth promise after a mere crash.

| option | why it lost |
|---|---|
| Merge the two sides' cells when they meet | It gives states that the program cannot reach. Two sides of a NAT give out the same port, and the merged tables send one flow's replies to the other for good. Nothing says which cells belong together. |
| No takeover while the owner is silent together with a rack | A machine with a rack usually has its leaves, and so often an owner. Its loss of power would stop all other racks' flows until an operator stepped in. |
| A lease from the leader | Packets would stop whenever the control plane did. |

**Why the report can be wrong.** While the owner is silent, nobody knows whether it has later writes. So `register_losses` says that writes *may* have been lost, when the standby takes over.

**Test.** `test_no_write_is_lost_if_the_standby_is_made_the_owner_while_the_old_owner_runs_alone` in `tests/forwarding/test_standbys.py` is expected to fail.
`tests/simulator/test_registers.py` checks that nothing else costs a write.
