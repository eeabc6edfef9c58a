# The cost of a generation

In a burst of 60 edits on `kestrel`, the leader's samples were spread over the planner's steps (21%), the store's client (11%), the gate (9%), reports (9%), HTTP (7%),
pickling for workers (6%) and configs (6%). Python's collector took 6%, in pauses of 100 to 350 ms.
