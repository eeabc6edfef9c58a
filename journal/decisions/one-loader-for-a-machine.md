# One loader for a machine

**Problem.** Each switch forked a loader for every change, and another for machine code. Both copies of a segment were parsed and compiled, each in a cold fork,
and after each fork the switch copied every page that it wrote to. Loaders took 44 of 197 core-seconds in `kestrel`'s first deployments, on the cores that packets need.

**Chosen.** The fork server starts one loader when a switch first asks. A dispatcher merges equal requests, gives them to warm workers, and keeps results for a minute.
The switch gets a segment's needs, and holds them against its own model. It keeps them, so a segment that stays is never parsed again.

| option | verdict |
|---|---|
| Results as files, and a lock for each | Not built. A paused switch would hold the lock, and so keep the other copy from loading. |
| Results through the dispatcher's sockets | Not built. A bank of a million rows would stall everyone. Memory files are handed on instead. |
| A cache by content alone | Not built. A tenant could tell from a load's speed what another runs. The key has the segment's id, as the compiler's memo has its deployment's. |
| A loader that the supervisor runs, as a role | Not built. It would need an address, a secret and a place in every upgrade. An inherited socket needs none, and holds requests while no loader runs. |
| A new worker for any job that has waited 0.5 s, in order of arrival | Built first. In a burst on busy cores nearly every job got a cold worker, and programs were forgotten between their steps. |
| New workers only once no job has ended for 0.5 s, and a segment's next step first | Chosen. Endless jobs still block nobody. |

On three cores of a busy machine, one run each. The workload has 12 programs of 250 tables in 77 segments, on 264 switches.

| core-seconds of loading | a fork for each switch | the first rule | the chosen rule |
|---|---|---|---|
| 12 first deployments, in a cluster | 7.4 | 5.4 | 2.8 |
| 12 edits, in a cluster | 2.0 | 0.9 | 0.8 |

`benchmarks.control.loading` gives 31 ms for a segment's two copies, and 34 ms in a burst. A burst cost 60 ms before a segment's next step went first. What the switches save by not forking was within the noise of these runs.

**Cost.** The copies of a bank on one machine share the seed of their hash tables, which no tenant can read. A paused dispatcher holds up all of its machine's loads.
A flood of jobs that each end within 0.5 s is served in order, so it delays others by its own processor time, divided by the cores.
