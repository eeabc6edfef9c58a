# Owners of deployments

> **Designed, and not built.** Paths are under `src/tasuki/`. The shares are measured, and all else is an estimate.

## The problem

Thirty edits a second leave the leader's thread 33 ms for each, and an edit in a burst took 142 ms. [No one part is large](what-leaves-the-leaders-thread.md), so moving
work off by function ends near 100 ms. The rest has to be divided by deployment. These are the same profiles, sorted by where each sample would run.

| share of the thread | `kestrel`: 60 at once | two a second | 200 tenants: two a second | 60 at once |
|---|---|---|---|---|
| **an owner:** generations and routes | 7% | 8% | 13% | 19% |
| reports | 10% | 8% | 11% | 14% |
| requests and programs | 14% | 7% | 7% | 9% |
| rows and cells | 6% | 6% | 8% | 15% |
| configs, and encoding records | 9% | 7% | 12% | 10% |
| counts | 3% | 4% | 9% | 6% |
| **the allocator:** the gate, tags and placers' mirrors | 11% | 6% | 6% | 6% |
| claims and switches | 1% | 6% | 4% | 2% |
| the store (on `kestrel`, before the proxy) | 15% | 14% | 8% | 5% |
| **both:** steps, drafts and the event loop | 18% | 26% | 21% | 14% |
| the collector (on `kestrel`, before it sampled) | 6% | 7% | 1% | 1% |

The allocator would keep a quarter or less: about 33 ms of an edit in a burst on `kestrel`. **So owners just reach 30 a second, and only if all six of their rows move.**
Most of them read each host's progress, and so cannot move until reports do. That is why no first slice pays by itself, and why the order below begins inside one process.

The machine is the next limit. That burst took 164 core-s, of which workers took 57. Thirty a second need an edit at 1 core-s.

## Who has what

A deployment's owner is chosen by its tenant, so that quotas, rates and histories stay in one process. The operator's deployments go by name.

| | the allocator | an owner |
|---|---|---|
| tables of `State` | `nodes`, `maintenance`, `hold_downs`, `topologies`, `machines`, `stops`, `tenants`, the tokens, `vni_owners`, `steps`, `resting`, and each generation's *booking* | `deployments`, `versions`, `receipts`, `turned_down`, `releases`, `generations`, `totals`, `saved_cells`, `strings`, `string_types`, `stored_queues`, its part of `tallies`, `checkpoints` and `events`, and the logs of writes |
| decisions | `place/gate.py`, `admitting/candidates.py`, `model/sums.py`, `draining/{claims,switches,garbage}.py`, `routing/{links,drain_plan,schedule}.py`, `hardware/`, `background/` | `admitting/{admission,attempts,fitting}.py`, `routing/{generations,routes,router,flips,custody,standbys,configs}.py`, `draining/{boarding,detours}.py`, `counts/`, `writes/` |
| shell | `store/`, the election, the listener, placers | `control/{http,p4runtime,tenants,inspection,compiling}/`, splitters and routers |

A **booking** is what others must know of a generation or a release: its nodes, tags, route entries, link loads, segments and SRAM. It has no routes.

## The invariants

1. **Only the allocator writes to the store.** An owner sends a *proposal*: its encoded records, and the changes to its bookings. The allocator checks the bookings as the gate does today,
   gives the numbers and tags, and commits many proposals in one write. A proposal is applied whole or not at all, and carries its request's receipt.
2. **Nobody hears of a proposal before it is durable.** The owner puts it in force, and tells nodes and clients, only on the allocator's answer.
3. **An owner has an incarnation**, which the allocator raises in the log before it gives the share to a new process. The allocator refuses a proposal of an earlier incarnation, and controllers
   refuse its configs. A read confirms the incarnation as it confirms the term today. So a paused owner that returns changes nothing and shows nothing.
4. **A booking outlasts its owner.** It is freed only by a proposal. So a lost owner's routes keep their room, and its successor loads the share from the log as a new leader does.
5. **A switch is reprogrammed only on its own report that it is empty**, as today. A silent owner can delay a claim that crosses its deployments, and cannot make one unsafe.

The fifth is the price: a lost owner also delays other tenants' reprogrammings, for as long as its replacement takes. So it must be replaced in about a second, from a warm process.

## The order of work

The first four steps stay in one process. Each leaves the simulator driving the real decisions, and can land alone.

| | step | files | what is hard |
|---|---|---|---|
| 1 | **A revision for each share of a node's config.** A config becomes the node's own part, and one share for each owner. A controller's `Wanted` joins them. | `routing/configs.py`, `domain/{assignments,holdings,messages}.py`, `device/routes.py` | `custody._is_lost` and `sweeps.py` read a node's one revision as "it has all generations up to this". They need the share's. A returning generation, and tags that are reused, order two owners' shares at one node: a booking is freed only once the node has reported the removal. |
| 2 | **Reports and tallies by owner.** A controller cuts a report's `generations`, `counts`, `registers`, `waiting` and queues by deployment, and sends each part with the boot and the sequence. | `forwarding/reports.py`, `view/observed.py`, `counts/accounts.py`, `model/count_records.py` | A new boot must end each owner's tally exactly once, also for an owner that was away. It needs a new schema. It also stops a save from encoding every tenant's counts on a node. |
| 3 | **Bookings.** The gate, sums, tags and `deployments_crossing` read bookings, and no longer generations. | `model/{room,sums,plans}.py`, `routing/router.py`, `view/occupancies.py` | `routing/schedule.py`, `rehearsal.py` and `wishes/walkthrough.py` route other deployments. They stay in placers, which follow the whole log and not the leader's memory. |
| 4 | **A claim is a question.** The allocator stores "these switches are wanted". Each owner answers for each crossing deployment with a ride-out, a detour or a veto. The claim stands once all have answered, and is withdrawn at a veto. | `draining/{claims,detours,boarding}.py`, `planner.py` | Today one draft tries all detours and is dropped on failure. Answers compete for links, so the allocator must check them together, and book all or none. The rules about who gives way become one queue. |
| 5 | **Two machines.** `Reconciler` becomes `Allocator` and `Owner`, joined by messages. The simulator runs three owners, and kills, pauses and wakes them. | `reconciler/`, `planner.py`, `tests/simulator/control.py` | Making room, trading, a planned stop and a change of the fabric span owners. Each becomes one procedure of the allocator that *leases* the deployments: their owners propose nothing meanwhile. |
| 6 | **Processes.** | `control/leading/leader.py`, `control/orchestrator.py`, `control/http/server.py` | See below. Small fabrics keep one owner, in the allocator's process. |

Step 4 is the risk. It replaces the one place where several deployments change in one atomic step, and most fixed-seed tests of tight fabrics will move with it.

## One address

Clients keep the orchestrator's one address. An operator's connection names many deployments, and TLS has state, so a socket cannot be handed to an owner.
A few *front* processes therefore share the port, end TLS and HTTP, and pass each request by its token or its deployment's name. They keep nothing.
The allocator must not be that front: HTTP alone was 7% of a burst. Lists and metrics ask all owners. A P4Runtime connection names its deployment in its metadata, and is passed on call by call.

## What is in place

- Admission is one procedure whose slow steps are jobs, so it can move as it is. Only `Candidates.accept` becomes a proposal.
- The proxy shows the pattern for a helper that is killed or paused, and `child_processes.py` tells a hung one from a starved one.
- A controller already writes one deployment's routes later than another's, while a large bank is prepared.
