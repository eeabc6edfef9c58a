# Every final answer binds its idempotency key

**Problem.** Only successes stored their keys, so [a late copy of a refused request](../bugs/repeated-requests/a-refused-request-was-carried-out-later.md) was judged afresh.

| option | why not |
|---|---|
| Store the refusal in the decision that makes it. | Refusals are raised in routes, workers, the reconciler and the writer. Each new one would have to remember to do it. |
| Keep refusals in the leader's memory. | A cut that delays a copy may also change the leader. |
| Put them in the table of keys that were carried out. | A tenant's refusals would take others' keys down to an equal share, and its own successes' too. |
| Send a write's rejections through the reconciler too. | A learning controller gets thousands a second. They would cost a step each, and outrun any fixed share within the 30 s for which a write's key is promised. |
| Let bad input use its key up. | A client that corrects its file and keeps its key worked before, and no harm comes of it. |

**Chosen.** One guard round every request that may change something (`control/leading/refusals.py`). Copies take turns under it, and it stores whatever final error comes out before passing it on.
A new route is guarded unless it is listed as a dry run. Each author has 1 MiB of such records. The outcomes of a write's updates stay in its deployment's receipts, in the commit that its answer waited for anyway.

None of the options was measured.

## Details that api.md leaves out

These hold as of 0.7.0.

### Making a request

A request that changes something is safe to repeat if it carries an `Idempotency-Key`, whatever others have done in between.
Only `POST …/packets` sends its packet each time, so `tasuki` never repeats that one. With the same key and
body a new version gets its first acknowledgement again, and a deletion, a pause or a drain changes nothing more. The same key with another request gets 422. The cluster keeps the
latest 4,096 keys or so, and makes room at the cost of whichever tenant has most.

A request that is turned down stays turned down: a copy with its key gets the same answer and changes nothing, however late it comes. To try again, use a new key. After 404, 409
or 412 the key is used up, and after 403, 422 or a quota's 429 a corrected request may have it. A 429 for a rate or a full queue decides nothing. Each caller's latest 1 MiB of such answers is kept, which is some 4,000 short ones,
apart from everyone's other keys. Dry runs, traces, captures and samples ignore a key.
