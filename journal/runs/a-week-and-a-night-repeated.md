# A tenant's week and an operator's night, repeated

A trial of 0.6.0 found [eight things missing](../decisions/what-a-tenant-needs-every-day.md). A model that wrote none of the code repeated it at `b860b839`, from the manual alone.
**It found all eight, and could use each.** Nothing lost data or gave a wrong answer. These are single runs on two cores of a busy machine, with 32 switches. The trial's fabric of 304 was not repeated.

In a fresh clone, `make demo` passed in 3 minutes, installation included, and every command of the tutorial ended as the page says.

## The week

The same 57-table gateway took 14 edits, with a finsy controller and six TCP streams between Linux hosts. No connection broke, even through a deletion and its undo.

| from command to live | 0.6.0, on four cores | now |
|---|---|---|
| first deployment | 5.1 s | 7.4 s |
| a constant; a comment; one row | 4.3; 2.8; 3.2 s | 3.3; 1.7; 2.3 s |
| a new table; a resize; a VLAN header; a wider key | 3.8; 3.7; 4.6; 3.9 s | 3.1; 3.0; 3.1; 3.5 s |
| a bad edit and its guard's undo; TCP's stall | 6.3; 1.2 s | 8.5; 4.6 s |
| a wrong TCP checksum, under a guard | passed, and stopped all TCP | refused as `broken_checksums` |

Each edit followed its `plan`, so p4c's output was cached. The longer stall was not looked into.

## The night

Three machines ran on loopback, with etcd, Prometheus and 600 packets a second. One was killed, and started again after 70 s. Then all 32 switches went through `tasuki maintain`, in 61 s.

| feature | what was seen |
|---|---|
| health | The status and the page showed one deployment `down` and three `degraded`, with reasons. All were `healthy` 25 s after the machine was started. |
| warnings | `max_metadata_bytes` refused a growing program, and `TasukiMetadataIsNearBudget` fired. `tasuki links` had measured rates. The alerts for a full fabric, slow placement and busy links were read, and not provoked. |
| guard | See above. It also undid an edit that dropped large packets. |
| drift | A row that was deleted by hand made `plan --exit-code` exit with 4. `owned_tables` brought it back, and refused the next deletion. |
| identities | The audit named `acme/ci` and its rows. A token for 5 s left the list, and Prometheus scraped with a token of its own. |
| history | `plan` showed the changed lines. `undelete` brought the controller's rows back, and `store restore --only` a purged deployment. |
| own traffic | A tenant got its captures, quotas, a trace of IPv6, direct counters by their keys, and its tables' metrics. |
| the morning after | `tasuki events --severity warning` told the failure in 30 lines, and the machine's silence was still there after the maintenance. |

## What was rough

| | mended |
|---|---|
| Widening a field that tables match was planned as "headers", with none of those tables named. | yes |
| The plan of an unchanged file with drift advised an `apply` that would send nothing. | yes |
| A refusal's five values ran together on one line, and a version's message ran into its count of discarded rows. | yes |
| The manual did not say how `TASUKI_API` separates addresses, or that a tenant's page numbers its views differently. | yes |
| The page calls a deployment `stranded` if any pair of ports has no path. `tasuki status` does so only if it is `down`. | yes |
| A table with written rows still cannot be renamed without losing them. | no |
| No one event says how long a machine was down. | no |

## Users' files

Ten samples were saved again in 267 ways, such as with other encodings, line ends and spellings of numbers: fabrics, deployments, entries, commands, tests and three kinds of lab.
Two were mended. A containerlab lab with an empty `name` became a fabric called `None`, and a comment in front of JSON got an error about a YAML mapping. No other was misread.
