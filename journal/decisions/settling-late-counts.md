# Settling counts that come late, or never

**The problem.** [Fresh seeds](../runs/what-fresh-seeds-found-in-terms.md) showed two wrong counts. Both came from a generation that closed without
the final counts of a *source*, which is a rack or a switch that makes copies.

- The source was only out of reach. It was told to drop the generation, and never reported its last balance. The copies that it had made cancelled real losses:
  in seed 2008299 the generation's balance was -773, and 17 packets were lost. Yet the deployment's own counts showed the loss exactly, once the copier
  was back: 391 entered + 4,384 replicated - 4,758 delivered = 17. Meanwhile `counts_age_s` called the counts fresh.
- A rack and a copier crashed together. What came out beyond what went in was booked as `replicated`, which was a guess: 388, for 376 copies.

**The invariant.** Only `switch_failure` may be too high. A count may be too low only by what its age allows, or if `count_gaps` says so.

| option | |
|---|---|
| A further upper bound for each case, as [before](counting-what-nobody-saw.md) | Not built. It would have booked about 773 losses for 17, and some where only the control plane was cut. |
| Keep the generation until the copier returns, and have nodes report the balances of removed generations | Not built. It changes the protocol, and a machine that never returns would keep its generations for good. |
| Book the doubtful packets as `entered`, and flag it | Not built. `entered` could then be too high, which no count but `switch_failure` may be. |
| Leave the doubtful packets out | Not built. More would have come out than went in, for good. |
| **Remember who owes counts, and settle from the deployment's own sum** | Chosen. A node's counts for a deployment outlive its generations, so nothing new is sent. Doubtful packets get a count of their own, `entered_or_replicated`. |

**A wrong guess.** Giving a switch up looked like a cause of its own. It only closes the generation while the far side of a partition still uses it.

**What it costs.** `count_gaps` now rises for every crash of a rack, even an idle one, since nobody knows what its hosts sent. The counts of a deployment that makes
copies stay old for as long as one of its copiers is silent and not given up. After a crash, `entered` is raised only as far as `delivered` and the drops with a reason prove,
so earlier losses make that bound looser.

**The judge.** The simulator holds `entered`, `replicated` and `delivered` to the truth wherever `count_gaps` is 0, and never lets them exceed it.
A gap needs a rack or copier of that deployment that was killed or given up. The scenarios are in `tests/rollout/test_unheard_copiers.py`.

**The check.** The eight seeds pass at their own commits with the change applied. Of `--registers` seeds 3,000,000 to 3,001,499 at 4b876728, none had a wrong count.
One failed, as it does without the change: in 3001494 both holders of a register were killed in turn, and the loss of its writes was reported.
