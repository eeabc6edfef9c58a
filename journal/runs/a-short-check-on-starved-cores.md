# A short check on starved cores

Five minutes of `benchmarks.promises` on `small`, seed 974791, at 230e4b5e, which had an early version of [the lease](../decisions/a-lease-at-the-ingress.md). It had three cores of a machine
with a load of 86 to 139. These verdicts are from its record alone.

| broken | verdict |
|---|---|
| `writes_last` | No write was lost. The check was wrong. |
| `ages_are_true`, `counts_keep_up` | Very likely no count was late. The check is unchanged. |
| `several_failures_cost_a_second` | A real loss, and counted. Open. |
| `flips_keep_order`, `woken_nodes_carry` | Not traced. |

## `writes_last`

All 79 reads showed just the rows last written, and no write was refused. Only the revision was one higher than the check allowed, from 212 s on.

An edit behind a pause writes the serving rows again, which takes a revision. Version 4 was such an edit. The rollout was resumed at 202.6 s, and version 5 was acknowledged at 207.8 s, before version 4 had flipped.
A version that never served passes nothing on, so version 5 took from the serving one as well. No document promises that revisions have no gaps.

The check now allows that revision, and only until a held version has flipped. With that the record passes, and `test_promise_verdicts.py` shows that one more revision does not.

## `ages_are_true` and `counts_keep_up`

Both are about the same three readings of one deployment, from 46.0 to 46.8 s, and two packets. A host was paused from 37.9 to 42.9 s, and six packets of its first 0.2 s never arrived.
Four were in `switch_failure` all along. The two others were counted as `overtaken` by 47.7 s.

Until 45.4 s the accounts balanced to the packet, with 574 `waiting`. Then the buffers were released, and `waiting` fell to 2. The released packets arrived only from 46.9 to 47.2 s.
The three readings fell into that flight, which `waiting` does not cover. The check dates a lost packet's drop from its sending unless `waiting` has room for it, so it took the two for 7.7 s late.
But a packet is `overtaken` only once later ones have passed its register, and those were the released ones. The record does not have the moment of the drop, so this is inferred.

## `several_failures_cost_a_second`

One of a register's two holders was paused from 292.75 to 294.79 s, while a copy of the segment before it was being reprogrammed. The other failure was a pause that had ended 7 s before.
202 packets stayed `waiting` until 298.9 s, and were then dropped as `overtaken`. That much is [known](../bugs/packet-order/stuck-packets-can-meet-a-register-late.md).

But 89 lost packets were sent from 1.0 to 2.2 s after the pause began, when the rack should have had no lease. A lease lasts for two round trips where that is over 0.8 s, which would explain it on these cores.
The record has no leases, so that is a guess.
