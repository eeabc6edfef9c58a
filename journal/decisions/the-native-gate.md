# Serving steady registers in the native thread

## The problem

On `kestrel`, nodes' Python took 3.3 cores and 12,000 wake-ups a second at only 3,000 packets a second, and 7 to 8 cores at 3 million.
Each export woke Python at the owner and the standby, and each receipt at every relay too. To bound that, a busy machine exported every 50 ms,
which every stateful packet waited for. The gate also copied each packet five times.

## The options

| design | outcome |
|---|---|
| Move the protocol to C. | Not built. The simulator and the model could no longer drive the code that runs. |
| Hand everything back at each turn of Python. | Not built. A lot that is handed back makes its receipt wake Python, and that turn hands back the next holder's lot. A busy node would stay in Python just when it can least afford to. |
| Leave the holder in C, and tell C of each change. | Not built. Every rule that changes a role would have had a second half. |
| **Offload after a steady step, and reclaim one deployment before any decision** (93ec95cd). | Chosen. C never learns that there are roles, terms or votes. |

`registers/offload.py` has the invariant. A reclaimed holder is just as it would be had Python taken the same steps, so the simulator needed no change.
`Holder.review` raises if its holder is offloaded, since a crash is safe and a stale stamp is not.

C parses no message. It builds the MessagePack that it expects and compares, and whatever differs goes to Python. So there is one format on the wire, and snapshots,
orders and repeated writes need no code in C.

## What each change gains

`kestrel` at 3,000 packets a second, on 12 cores of a shared machine. Single runs, from each thread's `schedstat`.

| | nodes' Python: cores, wake-ups a second | datapaths: the same | median delay |
|---|---|---|---|
| before (020c0dfb) | 3.3, 12,300 | 1.7, 51,000 | 16 ms, on a fuller machine |
| the native gate | 1.9, 6,400 | 2.3, 60,000 | 1.4 ms |
| and a drop wakes Python, which no longer looks for drops | 1.3, 4,900 | 2.2, 61,000 | 2.0 ms |

Most of the remaining wake-ups of Python are the controllers' keep-alives, two a second for each node. C could answer them, but they are there to show that the event loop turns.

A warm hop in the packet loop took 30 ns for a packet of 256 bytes, and as long for one of 64. An origin was built on the stack and loaded whole, and that load waited for the
packet's copy. Stores field by field gave 25 ns, and forced inlining 15 to 18 (4dced2d2).

[The runs on 32 cores](../runs/three-million-packets.md) have all of these together.

## How it was checked

- Exports are compared byte for byte with Python's, on random registers. A standby must apply nothing of eleven kinds of unusual writes, or of any that are cut short.
- `tests/emulator/datapath/test_histories.py` runs the same random edits, cuts, crashes and controllers' writes with and without the fast path. It carries every frame itself,
  and puts Python's turns off at random.
- Each line that reclaims or restores was removed in turn. Three removals that matter passed at first, and now have tests: a write whose packet was dropped, an export that a break had lost,
  and packets that Python lets out passing those in an outlet. The removals that still pass are covered by a second reclaim, or cost only a message.

## Wrong guesses

- That three million packets a second would then fit. Python fell by 5.5 cores, but the datapaths rose by about 4 for 7% more packets. They had taken over the gate's work.
- That the rise came from smaller batches behind a quicker gate. A rest of 5 or 10 ms between exports (9d7a3682) saved 0 to 8% of the wake-ups on `medium`, and no measurable time. It was dropped.
