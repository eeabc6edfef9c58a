# Killing each operation at every step

A copy of the source counted each durable step: a write to the store, a bid for the lead, a replaced file, a started process. At step
*n* it killed the process that made it, or that one's whole machine. The cluster was then started again. It had to carry traffic, have its
deployment live, keep its registers or report their loss, and finish the operation or not have begun it.

Periodic commits count as steps too, so the numbers shift from run to run, and a step can be missed. The fabric had six switches and
one deployment, and no packets were sent during the kill.

| operation | one machine | three machines, one killed |
|---|---|---|
| stop | each of 3 steps, as the machine and as the leader | each of 5 |
| backup | each step while up; the first 6 while stopped, on etcd | not run |
| restore | each step while up; each of 8 while stopped, on etcd | not run |
| rotation | steps 1 to 25, on etcd | every fifth, from 3 to 28 |
| upgrade | steps 1 to 27, then every ninth to 66; the later ones not | 3 early steps |
| `fabric apply` | steps 1 to 24 and 26, of about 28; the first 15 also as the process alone | every fifth of about 60 |

The cluster came back each time. Two things showed:

- [A certificate without its key shut the stopped store](../bugs/operations/a-killed-rotation-shut-the-store.md).
- Once, after a killed rotation and on busy cores, `store verify` had not ended in 25 s, and the cluster then started as usual. Ten more runs
  at those steps took 6 to 11 s. The cause is untraced.

`tests/store/test_term.py` keeps the restore's case, at every write and on both kinds of store.
