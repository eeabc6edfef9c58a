# One history for each register: terms and an arbiter

Supersedes the take-over by claims, and the note that no rule can keep both holders from running.

## The problem

Owner and standby decided between themselves who ran. Each counted the relays that it could still reach, and guessed from that whether
the other had died. Four rounds of fixes added `claim`, `ahead`, `repeat`, `repeated`, a doubt after a standstill, and two waits in the leader.
With four machines, 6 of 14 partitions still made a register give counts twice. Two voters cannot tell a death from a cut, so no further rule could end that.

## Options

**1. Only a leader's commit changes the owner.** The smallest change. It gives up fail-over with no leader, which is promised.
[Its measurement](fail-over-with-and-without-a-leader.md) is a page of its own.

**2. An arbiter, and a seal as each term's last write.** This was the proposal, and its model held. The old holders decide that a term is over, and
name the next. On paper it failed against the rest of the system, and it was not built:

- A seal needs a receipt or a vote, and both travel on the old generation's routes. The leader removes those routes once the nodes in its reach
  have closed them. Two holders that are paused across a flip wake with no route between them, and cannot seal.
- That needs a second mechanism, a recovery by the leader that stops all survivors and compares their stamps. So there would be two ways to start a generation.

**3. An arbiter, and new holders that collect evidence.** Chosen. It is the first phase of Paxos over all earlier configurations. An old holder only says
"I am over, with this stamp, and I am decisive or not". The new holder decides, from whatever reaches it along the *new* routes. The leader lists the earlier
generations. A recovery is then the same mechanism, with a dead holder struck from the list. A flip that keeps both holders needs no further route or round trip.

The invariant that made this small: a copy has every visible write whose stamp is not above its own. It lets any node take newer cells from anyone. So catching
up before a commit, a standby's return, a repeated hand-over and a witness that takes over the writes are one transfer, where there had been three.

## What it replaced

| | before | now |
|---|---|---|
| messages about registers | `writes`, `receipt`, `claim`, `ahead`, `repeat`, `repeated`, `broken` | `writes`, `receipt`, `status`, `grant`, `broken` |
| timers on which a register's history rested | `WAKING_TICKS`, the standstill in Python and in C, `wait_for_an_owner_s`, `silent_together_s` | none |
| slots of `Vertex` for registers | 13 | 4 |

## Wrong guesses

- **"The arbiter's vote is final when its entry closes."** A superseded generation closes a paused holder's edges at once, just ahead of the other's
  request. So the arbiter votes for as long as it holds the generation, and only its removal makes the vote final.
- **"Owner and standby can swap roles by starting a new round."** The old round's vote and the new one's could then go to different holders. A yield
  therefore stays inside its round, and passes only the right to run.
- **"A needless vote is harmless."** An arbiter that had been cut off itself granted the first holder to ask, although both were alive. The winner went on alone, and
  the other dropped a whole backlog at its gate. Now such an arbiter first tries the other holder again, and a winner that is in touch has the other yield.
- **"A holder may take packets again while it waits for a vote."** A standby that had just returned took its sources' backlog, lost the vote, and had it overtaken. Once it has refused, it
  now refuses until it can run.
- **"The holder that recovers can report that."** It can die first, and the other would go on in silence. The generation of the last recovery travels with the cells. A reading of the rules
  against the model found this, and that an undecisive holder must go on asking once it is over.

## Tried on paper, and left out

- **Asking for the vote only once a packet needs it.** An idle register would then outlast one holder's pause followed by the other's. But a holder that refuses packets gets none,
  so it would need a second reason to ask. The cost of asking at once is that those flows wait for the winner.
- **Forwarding from the standby to the owner.** It would spare the yield, but doubles the entries to keep the graph acyclic.

## What it costs

- Losing a holder together with the arbiter stops a register until a leader recovers it. That is reported as a loss even if the survivor had every write.
- If a flip's new holder and its arbiter both fall silent, flows wait for them, although the old holders are in reach. Nobody can know that the new one has not begun.
- Each register's export has two stamps and its marks: 48 bytes and 16 for each lane, where it had 32.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Registers

- **A holder fails.** The other asks the arbiter, which votes for one holder in each round. The winner sends it the cells, and goes on. Flows wait meanwhile.
- **A partition.** The side with two members goes on. The other buffers its packets.
- **A holder returns.** It fetches the cells while packets flow, and the two are paired again in the next round.
- **A flip.** The new owner starts only once each earlier generation is **concluded**: no write can become visible there any more, and the new owner has all that did.

### Keepers and recovery

At a commit, the old members become the register's **keepers**. They hold on to their cells, and are not called drained, until the new holders have the cells on their disks.

The leader **writes off** a member only if it has lost its copy, was killed and stays down, or has been [given up](../../docs/reference/promises.md#registers-and-counters) by the operator.
With two members left, nothing is lost. With fewer, the next owner may have to start from the newest copy that is left: a holder's, the arbiter's or the store's.
That is a **recovery**, and is counted in `register_losses` even if no write was lost (`rollout/registers/keeping.py`).
