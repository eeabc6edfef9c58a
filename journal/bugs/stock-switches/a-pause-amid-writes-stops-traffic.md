# A pause amid writes stops a stock deployment for 40 s

**Found by** a model that wrote none of the code, on real BMv2 switches, in six runs of six. 0.7.0 has it too. It is open, and has no test yet.

**Seen.** A deployment with one copy got steady modifications of a table. Its host's agent was paused for 4 s, and its flows stopped for about 40 s. With no writes they stopped for 4 s, and with two copies for 1 s.

**Likely cause, not traced.** After the pause a write finds no room in the switch. The repair's routes wait for that write, and only new routes, or the end of the 30 s of history, free room.
