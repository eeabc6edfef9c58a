# Owners of deployments

> **Built, measured, and not kept.** The code is [a patch](owners-of-deployments.patch) to `a41880ad`. Paths are under `src/tasuki/`.

Thirty edits a second among 600 tenants leave the leader's thread 33 ms for each. [Moving work off by function](what-leaves-the-leaders-thread.md) does not get there, so the work was divided by deployment.
**With four owners the thread's time for an edit falls from 72 to 75 ms to 58 to 64 ms, in the model.** That is 1.1 to 1.3 times the rate, for 1,500 lines of source, more processes and more processor time.
`crowd` was not run with owners on a real cluster, because the model had already missed by half.

## What was built

The *allocator* is today's reconciler, with the one fenced log. An *owner* is a process with three placers of its own. It follows the durable state and the nodes' reports, which are encoded once for all owners.
A tenant's deployments are all in one owner's *share*. No schema and no message to a node changes.

| | an owner, for its share | the allocator |
|---|---|---|
| an edit | chooses hosts, places, runs the gate and rehearses, beside all other candidates | checks the release on the latest state, and commits it |
| routes | finds who needs them, and lays them | checks them, and gives the number and the tags |
| a generation | takes a trial step, and says when it can be committed or closed | then takes that step itself |
| claims, rides, drains, moves, repairs, counts, stops | | all |
| requests, configs, writes, encoding records | | all |

1. **Only the allocator writes.** An owner has no way to the store, a node or a client.
2. **Nobody hears of a proposal before it is durable**, since it is one commit among the reconciler's others. It counts only if its deployment's records and its nodes' are unchanged,
   no mishap has come since, and its links, entries, SRAM and tags are still free. See `rollout/owners/bookings.py`.
3. **Each process of an owner has an incarnation**, and a message from an earlier one is dropped. It need not be stored, because an owner has no authority.
4. **Room is held by stored records alone.** So the allocator can take a share back at once, with no hand-over. It does when the owner is dead or 1 s behind, and replaces one that is 10 s behind.
   It also keeps a deployment for 1 s after three stale proposals, and lays all routes itself while anything in the fabric is amiss.
5. **A switch is reprogrammed only on its own report**, by unchanged code. A lost owner delays nobody's claim.

`TASUKI_OWNERS` sets the number. By default there are none below 200 switches.

## What is left on the allocator

Milliseconds of its thread for each edit. The model is `benchmarks.creep`, with the real reconciler on instant nodes: 1,200 switches, 600 `--small` programs, 300 edits, and a sampler running.
The 600 programs were loaded from a saved state. The patch gives `benchmarks.creep.scale` the options `--owners` and `--owners-take-the-shell`. The latter exists only in the model, and moves configs and the writer too.
Each column is **one run on a busy machine**, at `4bac6c0e`. The three at 20 a second ran at the same time, and those at 30 in turn.

| | 20 a second: no owners | four | and the shell | 30 a second: no owners | four | and the shell |
|---|---|---|---|---|---|---|
| **moved:** admission | 13.2 | 4.0 | 4.0 | 12.9 | 3.6 | 4.0 |
| needs and routes | 12.9 | 0.4 | 0.5 | 11.9 | 0.5 | 0.4 |
| messages of workers | 6.3 | 0.3 | 0.4 | 6.6 | 0.8 | 0.7 |
| advancing generations | 5.9 | 3.5 | 3.8 | 5.3 | 3.5 | 3.6 |
| **new:** messages of owners | | 5.3 | 6.1 | | 5.5 | 6.2 |
| booking routes | | 1.8 | 2.3 | | 2.4 | 2.2 |
| **the shell:** configs | 6.0 | 7.4 | 0 | 5.8 | 8.2 | 0 |
| following writes | 2.8 | 2.7 | 0 | 2.8 | 3.0 | 0 |
| **not moved:** claims and switches | 10.8 | 11.8 | 14.0 | 9.9 | 14.4 | 15.3 |
| the rest of a step | 4.5 | 7.0 | 8.0 | 4.3 | 6.4 | 8.4 |
| reports | 4.2 | 5.2 | 6.8 | 4.0 | 5.8 | 6.3 |
| committing edits | 3.5 | 3.8 | 4.2 | 3.5 | 4.1 | 4.3 |
| counts | 3.1 | 3.5 | 4.0 | 2.9 | 4.0 | 3.8 |
| encoding, and upkeep | 1.8 | 1.7 | 2.0 | 1.7 | 1.7 | 1.8 |
| **all** | **75** | **58** | **56** | **72** | **64** | **57** |
| an edit is live: median | 3.2 s | 2.4 s | 2.3 s | 4.0 s | 6.7 s | 5.5 s |
| 99th percentile | 9.7 s | 5.6 s | 6.5 s | 12.8 s | 13.5 s | 13.0 s |
| all placers | 157 | 203 | 190 | 148 | 278 | 285 |

Owners take 30 ms away and add 7. The rows that did not move grow by a fifth to a half. Some of that is the model, whose 17 processes evict each other's caches, and some is real: at 30 a second an edit
takes 1.2 generations instead of 1.0. Had those rows not grown at all, the thread would take about 50 ms with owners and 41 with the shell moved too. **Even that misses 33.**
The model also has no HTTP, which is a tenth of the real thread.

The four owners together spend about 110 ms on an edit. **Following the log is not the bound:** it costs each of them 4 to 6 ms.

On a real cluster an earlier form ran with two owners, 128 switches, 80 tenants and etcd on three cores. Forty edits, 0.7 s apart, lost none of 4,565 packets. That shows that it works, and says nothing of the rate.

## The options

| | result |
|---|---|
| Owners place and route, and the allocator looks at every generation | 72 to 57 ms, before [the single thread became cheaper](one-planner-among-600-tenants.md). That work removed some of the same costs, and left 66 to 61. |
| An owner gates and rehearses alone, blind to other owners' candidates | 0.9 to 1.3 lost races for each edit, and its rule for who may obstruct whom was inexact. |
| The allocator places an edit itself after three lost races | It then placed 30 to 50% of them. |
| **Two tasks, with the allocator's candidates sent along** | Kept. The rules of `admitting/candidates.py` hold unchanged. |
| Each owner prefers its own part of the switches | 0.3 lost races or fewer, but 2.2 generations for each edit: 84 to 87 ms, and a median of 10 s. [Stripes](stripes-for-placers.md) failed too. |
| Owners rest while any reprogramming is scheduled | They rested 78% of the time. Now only the scheduled deployments go back to the allocator. |
| An owner proposes the changed records of a commit or a close | Not built. A close needs the tallies, and checking the records was estimated to cost as much as the step. |
| Claims as proposals | Not built. A claim changes 5 to 15 deployments at once, so an estimated four in five would be stale. |
| Owners encode their records | Not built. It is 1 ms. |
| Owners make configs and follow writes | 2 to 7 ms less, in the model only. A share could no longer be taken back at once, since controllers would hold configs from its owner. |

## What 30 a second would need

Nothing large is left: only claims cost more than 9 ms. So all of these would have to be divided too, and each is a change of a protocol or a schema. None is built.

| | what is hard |
|---|---|
| **A revision for each share of a node's config**, which its controller joins | `custody._is_lost` and `sweeps.py` read a node's one revision as "it has all generations up to this". Reused tags order two shares at one node. Controllers must fence incarnations. |
| **Reports and tallies by owner** | A new boot must end each owner's tally exactly once, also for an owner that was away. It needs a new schema. |
| **A claim is a question**, which each owner answers with a ride-out, a detour or a veto | Answers compete for links, so the allocator must book all or none. A silent owner then delays other tenants' reprogrammings. |
| **Front processes** that end TLS and HTTP, and pass a request to its owner | Lists and metrics must ask all owners. |

The machine is the next limit. An edit on a crowded real cluster takes about 1.7 core-s, so 32 cores carry fewer than 20 a second whatever the leader does. Owners add to that.
Making an edit cheaper on the one thread, claims first, gains as much and helps with both limits.

## Tests, and what is still wrong

`python -m tests.simulator --owners 3` delays, kills, pauses and wakes owners beside all other faults. `tests/control/test_lost_owners.py` kills and stops a real one.

- **The simulator found one bug of owners.** Once the allocator stopped looking at their deployments, nobody repaired one that a drain had stranded. That broke at least 4 of 80 tight seeds. An owner now refers a repair.
- With that fix `tests/simulator/test_owners.py` passes: 120 seeds of the plain world, and four of each other one. **Two seeds beyond those still fail**, and their causes are not known.
  In `--lasting --replay 7` a move leaves a segment with no host. In `--ports --replay 4` a repair overloads a link. The allocator did both itself, but neither was reproduced without owners.
- The simulator does not notice, in 40 seeds, an allocator that skips the check of a deployment's records. `tests/rollout/test_owners.py` has a case for it.
- An owner's path does not keep to one placement at a time for each tenant, nor to the rank of first versions. Moves are not given to owners.
