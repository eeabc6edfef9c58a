# Two members have each shown write

Supersedes the lone mode of [terms and an arbiter](terms-and-an-arbiter.md), and [learners](learners-in-a-recovery.md).

## The problem

A holder that had the arbiter's vote opened its gate, and showed writes that only it had. So a pause of the standby and then a crash of the owner
[gave about 1,300 counts twice](../bugs/registers/a-pause-and-a-crash-undid-shown-writes.md). The loss was reported, and both judges excused it.

## Options

| option | outcome |
|---|---|
| Stop until a leader gives the owner a new standby. | One failure would stop flows with no leader. It is what happens where no third switch has room. |
| Wait for the store. | It needs a leader, and a commit for each lot. Not built. |
| The arbiter follows all the time. | Fail-over would need no transfer, and two crashed holders would lose little. But the writes would take twice the bandwidth, on a route with nothing reserved, so placements of 0.5.0 could overload their links. Not built. |
| **The arbiter follows from its vote on.** | Chosen. Its SRAM is charged all the time. Paired holders send nothing more than before. |

Any two of the three members now conclude a generation. The arbiter is over once the generation is removed, which is when its vote became final already. Ending it sooner
needed a second kind of vote, and would only have spared a leader after two failures.

The native thread needed no change. An arbiter's receipt is a standby's, so both it and the winner are offloaded as a pair is. A receipt therefore no longer says that the other
holder is back: that holder says `caught_up_in` in its status.

## With no room

- **No third switch has SRAM.** There is no arbiter, and either holder concludes alone. Flows wait for a silent holder until a leader acts, and `single_failure` names both.
- **No second switch has.** Blocking the change would make a fabric with two programmable switches impossible to edit or upgrade, and holding packets through two outages would drop them.
  So one of the deployment's racks is the cells-only standby meanwhile. A rack is never an arbiter: it would hold a tenant's cells for good, outside any limit.
- **No rack can be, for lack of route entries.** Flows wait. The store stood in at first, and one crash then lost writes.

## The best copy that is left

Stored cells used to be deleted once two holders had them, since they ranked below every switch's copy, however stale. Each page now has its term. A node ranks it above every earlier term and below
any live copy of its own, and the ordinary rule picks the newest. They are sent only with routes that may need them.

## What it costs

| | cost |
|---|---|
| room | The register's SRAM blocks on a third switch. Where the nearest third switch has no stages, a longer witness and its entries. |
| bandwidth | None while the holders are paired. After a failure, the cells once and then the writes, on the witness's route. |
| time | Flows wait while the cells cross to the arbiter, and again if a repair picks another standby. The arbiter is preferred as a cells-only standby for that reason. |
| availability | With two programmable switches, a holder's failure needs a leader. A recovery waits for a silent arbiter. |
| the store | It keeps the cells of the last stop. |

The longest gap in a flow of 500 packets a second when its owner is killed, in ms. Four spines, links of 100 Mbit/s, three cores of a busy machine, and the two versions by turns:

| cells | 0.5.0 | now |
|---|---|---|
| 256 | 77, 100, 114 | 112, 105, 158 |
| 65,536 | 68, 94, 121 | 96, 139, 156 |

## Wrong guesses

- That a longer way to an arbiter is always worth its entries. It had a deployment refused that used to fit, so placements and routes now fall back to the nearest witness.
- That a rack leaves no owner alone. The simulator's new rule, that no write is shown uncopied, failed two of its fixed seeds. Their histories changed before they were traced.
  By reading, a rack is now tried when entries are short for a switch, and a standby that is cut off counts as a silent one does.
  Two of 900 fresh seeds then showed an owner that reached no node at all, and answered a controller's writes. Such writes now wait.

## A silent standby, and the loss of the other two

With no leader and a silent standby, the only members in reach are the owner and the arbiter. If they share a machine, either one pause stops the flows, or shown writes are on one machine. With a leader, a new standby ends that.

Checked by a model that did not write it: **it holds only if every node outside that machine is silent.** Otherwise a fourth member, named beforehand, could take the writes with no leader. That is a matter of cost.
