# Who speaks for a store member that is moving

**Problem.** Admission compares three logs. During a move the layout names a machine that has no log yet, and [an old disk was admitted on its word](../bugs/store/an-old-disk-votes-while-a-member-moves.md).

**Invariant.** A witness speaks for a member only if it can have that member's log.

| option | verdict, by reasoning unless it was built |
|---|---|
| The new machine is silent until it has joined. | A loss of power in mid-move leaves the store down for good. |
| The new machine notes on its own disk that it has joined. | If that disk is emptied later, a loss of power needs a machine that is long gone. |
| The old machine bears witness, but never runs its member again. | Its log may be the only one with a write, and the others would wait for ever. |
| Read the membership from etcd's files. | It needs a reader for bbolt and a replay of the log. |
| Each disk has a roster of the membership that its member has applied. The old machine bears witness, and runs its member if needed, until its seat is given up. | **Built.** |

A roster that shows a seat as left lies beside a log with all that the seat acknowledged. A new member runs only once both others' rosters list it, so one bad disk
cannot hide it. A roster that lags only makes a member wait. A machine that is being removed gives its seat up before it stops, since it will bear no witness.

The roster is read from etcd's client port, which opens only once the log is replayed. The peer port answers earlier and without a quorum, so it serves only to
tell an empty member whom to join.

**Cost.** If the old machine is dead and another member reboots before the new one has joined, the store waits for `--trust-disk`, as it does with no move.
A member in doubt whose machine lacks the latest cluster file waits for that file. A move that 0.5.0 began does not name the old witness, and is not covered.
