# Tenants, and what fuzzing the API found

## A tenant must learn nothing of another

**The first design** kept one name space and an owner on each deployment. It answered a clash with "the name is
taken", so any tenant could test for another's names, and likewise for its VNIs. Idempotency receipts were
keyed by name and outlived a deletion, so the next user of a name could be handed another's receipt.

**Chosen.** Make clashes impossible instead of wording them carefully. A tenant's deployments are named
`TENANT.NAME`, the prefix is added to whatever it sends, and tenants' VNI ranges may not overlap. Ownership
then needs no check in any route: there is no way to spell another's name. One leak was left, in
`waiting_for`, which quoted why a switch could not be drained, and so named whoever needed it. The test walks
the OpenAPI description, so a new route is covered without anyone remembering to.

**Closed later.** Tenants share the 4,096 stored events and receipts, and a busy one could push out all the others'.
A quota for each would leave most of the room unused, and grow with the tenants. Now whoever holds most loses its
oldest, so a tenant that is alone still gets all 4,096.

**Not closed.** A refusal tells how much room is free, which says something of others.

## Bounds come before the framework

FastAPI reads a whole body before it runs a dependency, so a token checked in a dependency is checked too
late. The check is in the route class instead. Uvicorn, with httptools, puts no bound on headers or on the
time to send them; `http/connections.py` adds both.

## The fuzzer

`benchmarks/api/api_fuzz.py` damages well-formed requests, from one value of a program down to the bytes of HTTP,
and holds the audit trail against the answers: there may be no more changes than successes.

| run, seeds 1 to 3 | failures | cause | fix |
|---|---|---|---|
| 6,000 inputs | 72 | A 503 for a VNI that its last user had not yet let go of. Under a paused rollout it never would have. | Wait for the release, for 10 s at most. A paused rollout's VNI is simply in use. |
| 100,002 | 1 | Nine changes for eight successes. | Below. |
| 100,002, the same seeds | 0 | | |

**The one in 100,000.** A 400 promises that nothing has changed. But uvicorn starts a request's handler as soon
as its headers are in, and answers 400 if it then meets bytes that it cannot parse. I first suspected a `POST`,
and could not reproduce it: reading the body fails once the connection is closed. A `DELETE` read no body, so
it went ahead behind the 400, and the batch in question had one. Now every request but `GET` is read to its end
before it acts, and rubbish behind a whole request no longer takes that request's answer (74ce2fb). Two tests
failed before that change, and pass since.

Of the last run's answers, 27% were 404, 23% 422, 16% successes and 14% 403. Only 62 were refusals, so it says
little about placement. 26 requests were left incomplete by their damage, and were hung up on.
