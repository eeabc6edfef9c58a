# An etcd that hides its quota, or is far away

## The problems

Both were found by a model that wrote none of the code, with a relay in front of etcd 3.4.23.

- If the client port served only gRPC, the quota could not be read, the term had no measure of its store, and every limit allowed everything. One tenant filled 64 MiB with 61 versions, and drains got 503.
- At 2 MB/s, 12 MB of rows were written and never read back. A page of up to 16 MB had at most 4 s, so nobody led.

## The choices

**A term begins with a measure of its store**, so no limit has a case for "unknown". The quota comes from the member's status, its metrics, the key `tasuki/quota-bytes`, or else is etcd's default.
Beside that last guess lies a reserve of 32 MiB, which is freed when etcd says that it is full. With the same 64 MiB, the tenant now gets 429 after about 50 versions.

**A scan times out by silence**, on a connection of its own. The same rows are read, and a leader is back, in 8 s.

## Options that lost

Only the chosen ones were built.

| option | why not |
|---|---|
| Assume the default, with no reserve. | A smaller quota is learnt only once the store is full, and then no deletion can be saved. |
| Assume a small quota until told. | Every such etcd in use would start to refuse sound edits. |
| An option in the store's URL. | The URL of a state folder cannot change, and a quota that one leader has learnt must reach the next. |
| Read the metrics at the member's advertised address. | That helps behind a proxy, and not with `--listen-client-http-urls`. It also dials an address that nobody gave. |
| Smaller pages, or pages that adapt. | A page's limit counts keys, and a value has from a few bytes to 128 kB. Small pages slow every election. |
| Time out by silence on the one connection. | Heartbeats would wait behind megabytes, and other calls' bytes would keep a hung call alive. |

## What failed

At first the alarm was cleared as soon as the reserve was freed. A burst of writes took that room within the second before the next measurement, and the term ended.
The alarm now stays until the leader has measured, and the limits count what was committed since.

## What is not known

No etcd of 3.6 could be had. Its status is tested on hand-encoded bytes. A version that is being stored when a hidden quota is met, and is larger than the reserve, still fills the store.

## Details that store.md leaves out

These hold as of 0.7.0.

### An etcd of your own

| if your etcd | then |
|---|---|
| is before 3.6, and its client port serves only gRPC, as with `--listen-client-http-urls` or behind a proxy | It does not tell its quota, and the leader logs a warning. Run `etcdctl put tasuki/quota-bytes BYTES`. Until then Tasuki assumes etcd's default of 2 GiB, and keeps a reserve of 32 MiB. If etcd is full sooner, Tasuki frees the reserve and sets that key to the size that it met. A version that is being stored just then must fit the reserve. |
