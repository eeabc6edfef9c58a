# The page's rows are worded and searched by the server

**Problem.** The page, `entries list` and traces each had their own rules for what looks like an address. The page showed `nexthop_id=7` as `0.0.0.7`, and only a table's first 200 rows.

`api/wording.py` is now the one copy. The command calls it on the rows that it streams, and the page gets its result from `GET /rows`.

| to find a row | verdict |
|---|---|
| Fetch all rows, and filter in the browser | Not built. A table may have 10 million. |
| Look a row up by its key | Not built. It needs the exact prefix, mask and priority, and cannot find an action's argument. |
| Search the wording of every row in one request | Not built. Wording takes 30 µs a row, so a million would hold a worker for 30 s. |
| Search the wording, 20,000 rows at a time, and say how far the search came | Chosen: 0.6 s of a worker. The page asks again only when the revision changes. |

A million rows thus take 50 clicks. `entries list` and `grep` are better there.

**A link's drain flashed "No orchestrator leads",** because it begins a new term, and either orchestrator may win it. Holding requests in the server would also delay every client's fail-over.
The page instead asks again for as long as it would wait for a slow answer, 3 s.
