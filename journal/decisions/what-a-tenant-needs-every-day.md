# What a tenant and an operator need every day

## The problem

Release 0.6.0 was tried for a week's worth of edits, with a 57-table gateway, a real controller and real TCP. The core held, and these were missing:

| what happened | now |
|---|---|
| A tenant crept from 10 to 46 bytes with no alert. Links' loads were only what tenants had declared. | `max_metadata_bytes`, four alerts, measured rates |
| A row of the file that was deleted by hand stayed deleted through every `apply`. | `owned_tables` |
| CI, a controller and a person shared one token, and Prometheus had the operator's. | named tokens |
| A deletion had no undo, and the only restore was of the whole store. | `undelete`, `restore --only` |
| An edit with a wrong TCP checksum stopped all TCP. The guard said "dropped 0.0% of 48 packets", and passed it. | the guard in the cluster |
| A tenant could not capture, and saw its direct counters as hashes. | `capture NAME`, rows beside counts |

One rule held for all: nothing may add work to the leader's thread for each step of a rollout. The options below were weighed by reading the code, unless a figure is given.

## Measured rates

| option | |
|---|---|
| Ask every switch when somebody looks | 1,200 questions for each scrape, every 5 s, on the leader's thread |
| Put the byte totals in each report | Every report changes in every busy link, and the leader must keep two readings |
| **The node reports a rate, and replaces it only once it is off by a tenth** | Steady traffic adds nothing to a report's patch |

An idle node does not report, so its last rate would stand for ever. A node with any rate therefore asks itself for one more report.

## Owned tables

An owned table is merged as with `keep_entries: false`, one space at a time, so what it discards is set aside and an undo brings it back.
A write is refused if *any* version that would get it owns the table. Judging by the latest version alone was simpler, but an undo can start from the
version that serves, which would then have had writes. With the stricter rule an owned table never has any, and an edit of it keeps the merge's short cuts.

A controller's `RECONCILE_AND_COMMIT` takes the ordinary path. Replacing the rows by the last file's would have dropped in silence those that cannot follow its program.

## Tokens

A named token records the digest of its owner's token, and is good only while that one is. The alternative, tokens that stand alone, spares making them again
after a rotation. But a thief with the owner's token could then leave a token behind, and a removed tenant's tokens would need their own rule, in a restore too.

A reader is refused everything but `GET` and a list of dry runs, so a new route is closed to it. A third role reads only metrics, since an operator's reader sees every tenant's program.

## Bringing a deployment back

| option | |
|---|---|
| Keep the deployment and its log, without releases | Every loop over deployments would have to know a third state |
| Make the present rows the new version's base | A base has only rows and default actions. Members, groups and metadata would be lost. |
| Seed the new version's log in the acknowledging commit | The writer knows no deployment before that commit |
| **Acknowledge it paused, write the rows, resume** | It is what a controller's saved config does already, and serves a backup as well |

The chosen way takes several commits. It is safe to cut short, since nothing serves until the last, and a repeat begins again. The rows come back as written rows, so the next `apply` keeps them.
The price is a fresh split: the gateway came back with 5 bytes instead of 4. Registers are not kept.

Writes wait while a deletion reads the rows. Comparing revisions in the commit instead would never end beside a busy controller.

## Comments

Not sending a file whose program differs only in line numbers would leave traces and the stored source out of date. So a comment still makes a version, which pushes out only others like it.
Such a version is known by its segments and banks being the last one's, which costs nothing to find out.

I expected that to cover every comment. It did not for a program of one segment: p4c names hidden tables after their lines, so a comment above them changed the segment, and reprogrammed its switches.
The compiler now gives those stable names too.

## The guard

Only hosts see a wrong checksum, so no count can. The switches could check every frame that leaves, which costs every packet of every tenant. Instead the guard samples
2,000 packets while it measures the version that serves, and runs both versions on them before the acknowledgement. So such an edit is refused, and no packet meets it.

The collapse of deliveries is the net for all other outages. It is judged only at the end of the watch, since a short silence is common. Traffic that ends by itself looks the same, and gets a good edit undone.

Sending a share of the flows to the new version was not built. It needs two versions with one register's history.

## Captures

A tap on the racks' links, filtered by tag, would have passed all tenants' packets through Python, and tags are reused. The samples for drops are by deployment already,
and their digests pair a packet with what leaves. They cover only the first megabyte of each tenth of a second, at each switch.

## The week again

The same gateway, with eight TCP streams through it, on the example fabric and two shared cores. One run each.

| | in 0.6.0 | now |
|---|---|---|
| a comment that moves lines | spends a version | spends none, and `plan` shows the lines |
| the wrong TCP checksum, guarded | passed, and TCP stopped | refused after 5.1 s, for 2,000 of 2,000 packets. No stream stalled. |
| an edit that drops long packets, guarded | undone | undone, after 0.3 s of watching. The streams stalled for 2.2 s. |
| a larger register, guarded | passed | passed, at 1,181 packets a second against 1,200 |
| `delete`, and then `undelete` | no undo | live after 3.9 s, with the same 38 rows. The streams stalled for 6.7 s, and none broke. |

Edits were not timed on `kestrel` or `crowd`. An unguarded edit gains one comparison of digests in the leader, and the reading of its `sources` in a worker.
