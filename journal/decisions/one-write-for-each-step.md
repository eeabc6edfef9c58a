# One round trip for each step of a rollout

**The problem.** An edit crosses the path from leader to node three times (install, commit, retire), on about 80
nodes, and 60 tenants may edit at once.

**What we chose.**

- A node's whole change is one `Write` of extern entries. P4Runtime's own way is one update for each table entry,
  which cannot say "this bank, for that tag", and would need a read-back to show that all arrived. Here the
  switch checks the bank's digest inside the write, so success is the read-back.
- Routes never change, so the leader sends each to a controller once, already encoded. The controller passes
  routes down and reports up without opening either.
- Nothing is queued. A node has one write under way, and the configs that come meanwhile fold into the next. A
  report is made at the moment it can be sent. A burst therefore costs less than its edits one by one.
- A controller forgets everything with its leader's connection. Keeping connections to nodes across leaders
  would save a redial, and add a second way for state to go stale. The redial is cheap, as the last rows show.

`benchmarks/control/southbound.py` on Kestrel (1,620 nodes, 12 controllers), from `configure` until every report is back.
The writes hold only a commit. Two runs, on a 32-core machine shared with other work.

| | first run | second run |
|---|---|---|
| one node, median (worst of 100) | 4.5 ms (25) | 4.7 ms (848) |
| 80 nodes, median (worst of 100) | 13 ms (26) | 17 ms (37) |
| 60 times 80 nodes at once | 155 ms | 256 ms |
| every node, with a controller just killed | 0.26 s | 0.37 s |
| every node, with a controller just paused | 1.34 s | 1.21 s |

I did not find the cause of the 848 ms. Those writes come straight after 1,632 processes have started.

**A fault that only the large run showed.** uvloop raises `RuntimeError`, not an `OSError`, on a write to a
connection that has closed but whose loss has not been announced yet. It never happened with four nodes, and
appeared in the first run with 1,620. On a node it was only noise in the log. In a controller it would have ended
the tasks of all its nodes over the loss of one.
