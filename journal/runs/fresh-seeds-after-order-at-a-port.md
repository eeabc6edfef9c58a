# Fresh seeds after order at a port

This is the work of a model that wrote none of [the change](../decisions/order-after-a-failure.md). It did write the [two fixes to refusals](../decisions/refusals-that-come-late-or-never-end.md), which the new code in this run has.

Each world ran once, from seed 7000 on.

| world | seeds | failed on 0.6.0 | failed on the new code |
|---|---|---|---|
| `--paths` | 60 | 0 | 0 |
| `--lasting` | 60 | 0 | 0 |
| `--registers` | 60 | 0 | 0 |
| `--order` | 32 | has no such world | 1, as `port order` |

No class is worse, but 60 seeds would miss a fault that strikes one seed in a hundred more often than not.

**Seed 7016 of `--order`** is open, and [has been traced since](../decisions/order-after-a-failure.md#what-it-leaves). Two switches pause for 2 s, and the leader goes just after the repair. Three packets arrive behind later ones, the first of them 12.6 s after it was sent. All three count as `late`, but this half of the world allows none to be passed.

**Seed 62 of `--copies`** lost a packet as `too_late` at 9f1c66dd, with no failed node. The new bound on superseded rows was suspected, and is not the cause: it had offered no floor. The older rule by age had, which keeps rows for 1 s in the simulator and for 30 s in a cluster.
The packet made two passes over long routes, and was 1.6 s old. The promises allow that drop, and the simulator's judge does not. Nothing was changed for it. The seed passes again only because its history has shifted, so another can fail in the same way.
It is now a known issue, with a test of its own. Only closing a generation proves that no old packet is left, so to forget by that proof alone would give every deployment that is written to new routes every 30 s. That was not built.

**Seed 44 of `--outages`** then counted 69 packets as lost where 68 were. A restore came while a rack was dead, and the rack's last counts were thrown away. They are now taken if the restore still awaits them. They were still thrown away if a leader had already found the rack dead: a case built by hand counted 105 packets as lost where 100 were.
The restore took such a rack's counts for lost, unlike any other closing. It now awaits them too, and what it had guessed of `entered` is in the rack's tally, where they replace it.

By reading: `Writer._consider_compacting` says that the wait starts anew while an older generation closes, but it only postpones the compaction.
