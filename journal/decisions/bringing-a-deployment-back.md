# Bringing a deployment back

## The problem

In 0.7.0, `undelete` and `store restore --only` kept one document and the rows that differed from it. They acknowledged the document behind a pause, replayed the rows as a client's writes, and resumed.
Nineteen reproductions, by models that wrote none of the code, showed [what that lost](../bugs/bringing-back/). They have three causes.

- **A summary stood in for the records.** It lacked the file, the presets, the ranks and the kept names, and every new field would have had to be added to it.
- **Rows went through the path of writes.** So they had to fit the version that served and its owned tables, and were ranked anew.
- **It took several commits.** Writes, repeats and failures came in between.

## The decision

**Keep the records as they are, and bring them back in the commit that acknowledges one version.**

`Remains` has the `Deployment` and the `Version` whole, the build's catalog, and the lineage's log. The edit goes through ordinary admission, so it is split, placed, rehearsed and checked against rights and quotas.
Its log is stored first, as a lineage that no version names. If the edit is refused, or the leader dies, that lineage is deleted as any unused one is. The edit's receipt answers repeats.

| option, weighed by reading the code | |
|---|---|
| Add the missing fields to the summary, and try the writes first | It mends the first cause until the next field, and neither of the others. |
| Leave the deleted deployment's records in their tables, and set its `target` again | Nothing is copied. But every walk of deployments would have to skip it, its placement may be taken, and a backup's deployment needs another path. |
| Put the rows into the new version's base | No log is needed. But a base holds no members or groups, and says nothing of which rows are written. |
| Turn the saved writes into rows, and merge them as an edit does | There is no merge for a deployment that is gone, and each conversion is a chance to lose a rank. |
| **Take the catalog and the log over verbatim** | One path for both commands. It held unchanged when the record of writes was redesigned beside it, but for one record of marks. |

## Details that could be got wrong

- **Revisions.** A written row's rank comes from its revision. A backup can be ahead of the deployment that now has its name, so that deployment's revision jumps to the backup's.
- **The id of a first version.** A repeat of a first version that timed out takes over the earlier attempt's id. A comeback must not, since its log is stored under its own.
- **Which version.** The one that serves, while a pause holds a later one back. With no pause it is the latest, which was about to serve. To bring both back, paused, would be closer to what was.
  But the history does not come back either, and `undelete --wait` would never end.
- **Cells that the backup's program has no place for.** An undo accepts that loss. A restore does not without `--accept-loss`, since nothing brings cells back.
- **Deletions of schema 7** are converted when they are brought back, and not when the store opens. Up to 100 for each owner would otherwise be loaded before a leader served. What 0.7.0 never kept stays lost for those.

## Registers and counters

| option | |
|---|---|
| Read them before the deletion's commit | Packets write on until the routes close, so every undelete would have to report a loss. A silent switch would delay the deletion. |
| Stop the deployment first, as a planned stop does | It is exact. But the deletion is no longer one commit, and waits for switches. |
| Read them just after the routes have closed | Nodes drop the cells with the generation, so it is a race. |
| **Keep the holders as keepers, and read them afterwards** | The deletion waits for nothing, and the cells are the last packet's. An undelete waits until they are read. |

## A wrong guess

The check that a saved log fits its catalog compared every space with its capacity. A session is logged for both pipelines, and one that makes no clones has capacity 0, so such a program could not come back.
The test had just been changed to clone in both. Random histories found it within the hour.

## Cost

Seconds from the start of the command until the version is live, with so many written rows in one exact table. One run each, on four cores of a shared machine, with SQLite. The later figures include the new record of writes.

| rows | `delete`, 0.7.0 | now | `undelete`, 0.7.0 | now | `restore --only`, 0.7.0 | now |
|---|---|---|---|---|---|---|
| 100 | 1.1 | 1.1 | 1.7 | 1.6 | 6.7 | 3.2 |
| 100,000 | 1.2 | 1.2 | 6.0 | 3.1 | 13.8 | 6.7 |
| 1,000,000 | 4.0 | 1.4 | 45.9 | 14.3 | 111.3 | 40.0 |

A deletion now also keeps the catalog, the log as it was, what the version had set aside, and the cells. So it takes more of its owner's share of the store.
A parcel from a backup has the catalog too, so its limit went from 48 to 192 MiB. Writes to a deployment wait while a restore of it is admitted, as for `keep_entries: false`.
