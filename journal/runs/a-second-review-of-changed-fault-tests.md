# A second review of changed fault tests

It follows [the first](a-review-of-changed-fault-tests.md), and covers f2a9dd61 to 2ce97c83. A model that had written none of the changes read them, so the verdicts are model-labelled.

## Tests and checkers

No `skip`, retry or `xfail` was added. `docs/promises.md` gained one sentence, on how long a drain waits for a move, and lost none. `promise-list.md` and `limits.md` did not change.

| in `tests/` | the change | verdict |
|---|---|---|
| `simulator/test_histories.py` | Seeds 1 to 500 became 0 to 499. | **Weaker, with no cause.** Seed 500 is back, and passes. |
| `simulator/world.py`, `rollout/test_milestones.py` | A real leader now waits for milestones. The simulated one did so in only 8 seeds of their own. | Weaker until 0c5fbbe4. It now waits in every seed, so those 8 are gone. |
| `simulator/nodes.py` | A node that wakes ends its sessions only after a real fence. | As strict: it follows `has_fenced_us` in `links.c`. It leaves out that 32 KB of unread data also count as a fence, which only the datapath's test covers. |
| `simulator/verdicts.py`, `_may_cost` | A holder that is killed later explains the writes that it had. | Weaker, with cause: both copies died. Other writes still need an earlier failure, and one failure alone excuses nothing. |
| `rollout/test_silent_machines.py` | Placement began to choose a host on the machine that is given up. Such a host now gets 0.1 s on its return. | Weaker, with cause. That host lost 1 of 52 packets before debd9e2c too, which is a known issue. With no host there, the limit is still 0. |
| `emulator/datapath/test_datapath.py` | A fence ends with `FENCED`, and an unread probe is none. | As strict, for the new rule. `node/test_traffic.py` checks that a real node sends it. The relay's test moved to `test_fast_path.py`. |
| `simulator/test_mutants.py` | `has_no_gate` also removes `room_faults`. | As strict: the gate has two entrances now, and the same promise must break. |
| `simulator/promises.py` | A version may run as any of its carved builds. | As strict: only the new crowded world has any. |
| `emulator/device/test_compiling.py`, `control/domain/test_machine_code.py` | Only long or busy segments are compiled. | As strict: counts still go on through the change-over. |
| `emulator/engine/test_code_cache.py` | Deleted. | With cause: machine code is no longer kept on disk. |
| `emulator/engine/test_agrees_with_interpreter.py` | Batches run as machine code too. | Stricter. With 128-bit vectors it checks only bytecode, and does not say so. |
| `emulator/engine/test_{direct,memory_safety}.py`, `wire/test_process_probe.py` | Ported. | As strict, or stricter. |
| `benchmarks/promises/verdicts/` | Old versions behind a cut, ports in a 202 and deliveries are now checked. A given-up machine's drops are dated by its return. | Stricter. The dating is weaker, with cause, and the bound on the total stays. |
| `simulator/registers.py`, later, in affaf286 | In seed 354, late packets may wait behind an overloaded link. | The old check was wrong: s01 to s03 was full in 190 of 207 turns, and no pair of ports stood still for over 1 s. That link was not the only way, as the commit says. The other, through s02, was as slow, and the leader sees 1,000 Mbit/s on all links, so it had no cause to use both. |
| the same | Links then got 1,000 turns with no new traffic. | **Weaker, and tightened.** It passed a mutant that held one rack's deliveries for 4 s, until hosts fell quiet. Now late packets' ports may not stand still for over 1.5 s, and links get 45 turns, which catches it. Of 556 other seeds, none took this branch, and only 9 gave the check any packet to judge. |
| the rest | Names and signatures. | As strict. |

## Code

| | verdict |
|---|---|
| Learners, in `rollout/custody.py` | **A bug, [mended](../decisions/learners-in-a-recovery.md):** a register began from zero although a restarted standby had its writes. The loss was reported. |
| `Ledger.commit_in_stages` | No fault found by reading. The planner could overtake a decided write before, since that write waited for the save under way. A version that keeps rows waits for its save in `Entries.merge`. One that discards them needs none. Saves keep their own order, so a deletion's follows, and a new leader deletes what is left. Backups and new leaders ignore staged values. |
| `Holder._hears_of_a_runner` | No fault found by reading. It only delays the use of a vote, so it cannot fork a register. The wait ends when the owner yields, is stuck or is cut off. Its clause for a starting owner has no test of its own, and four scenes built by hand did not show a need for it. |
| `Judge._end` | No fault found by reading. It only decides which of two branches is the lost one. That one still needs a report, and must end within 2 s of its switch's return. |
