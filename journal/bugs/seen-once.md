# Open: those that have no test

Each was seen once, or only on a large or starved cluster. The seeds of the first two were not recorded.

| seen | what was tried since |
|---|---|
| A leader failed between laying and committing the routes that end a stranding, and half-processed packets were lost. | Twelve cases built by hand, and 149 seeds of `--paths` in which the leader was killed at just that moment. None lost a packet that had a path. 971a6fa9 may have mended it. |
| A drain with `allow_drops`, granted while another switch was dead, left a first version no room. | 48 small cases with the three events in different orders, and 600 fresh seeds of `--stops`. None showed it. |
| After [a machine of `kestrel` was lost](../runs/kestrel-on-eleven-machines.md), flows stopped for 2.3 s and edits took 15.5 s. | Nothing. It took eleven machines under load. |
| Beside a cut-off machine, on starved cores, a first version waited 69 s for one switch to drain. | Nothing. |
| With under 2% of a core for each orchestrator, rollouts made almost no progress. | [Leaders now keep their terms](leader-stalls/busy-leaders-deposed-each-other.md). The rest is speed. |
| A version took 72 s to go live on [a full WAN with five cores](planner/too-few-cores-for-a-full-fabric.md). | Nothing. |
| A drain of 20 of 304 switches ended `blocked` on a fabric that was 80% full. | Nothing. |
| [A crashed state folder of 0.3.0](../runs/opening-the-state-of-earlier-releases.md) showed 8 to 12 packets as `switch_failure` that had been delivered. | Nothing. |
| Two of three upgrades lost three packet-outs, and deliveries and drops ended two above `entered`. | Nothing. |
| `tests.p4runtime.one_switch --seed 21` fails on `discarded_rows` at 7c2b42ea. | Nothing. It is not known whether it failed before. |
| Of 8,600 fresh seeds at 1bb379ac and 7c2b42ea, these were stuck or late: `--registers` 41000819, 42002184, 42002374, 42003614 and 42004584, `--refits` 41002233, `--moves` 42000159, `--departures` 42000892. These counted a drop wrongly: `--stops` 41000034, `--registers` 42004429. | Only the first was looked into. Its packets all arrive, late. |
| `python -m tests.simulator --interruptions --replay 961019`, with no failure: a drain leaves a register one copy and a cells-only standby. Its deployment's edit, which moves a port, and another's edit, which needs a switch reprogrammed, are both acknowledged and stay blocked. | It also fails at b093a66b. Why the first cannot flip was not traced. The replay takes 50 s, too long for a test. |
| At 4041f3af, on a busy machine, 7 of 32 large batches passed their deadline, and a pause of 1.44 s lost packets that were sent over 1 s after it began. | Nothing. |
| With unequal tenants on four overloaded cores, and edits that took 60 to 95 s, 4 of 12,950 packets were missing 5 s after the traffic ended, and no drop was reported. | Nothing. They may only have been late. |
