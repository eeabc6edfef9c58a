# Mismatches with the specification

**Seen.** Found by a model that wrote none of the code. It read the server against the specification section by section, and tried each doubt.

**Fixed.** `VERIFY` refused a config that `VERIFY_AND_COMMIT` takes, since it was judged as an edit that keeps registers. `COMMIT` took any held version for a saved config. Counts were carried over only from the latest save. A `DELETE` checked a group's replicas. One batch could mix one-shot groups and members, since each update was held only against the entries before the batch. Smaller ones: `max_member_weight`, a `max_size` that cannot be had, a one-shot group that names the selector's own mode, an indirect table's default action, empty `const entries`, rates of -1, and three statuses.

**Fixed later.**

| mismatch | cause | fix |
|---|---|---|
| Any `watch_port` was taken. | It was stored and never read. | Groups and one-shot groups are held against the version's ports. |
| A write to all of a meter's cells was `UNIMPLEMENTED`. | An update had at most two rows. | It may have any number, which are made lazily and count towards the batch's limit. |
| A read of colours' counts was OK, and had none. | Only writes looked at the field. | One check serves both. |
| A `MODIFY` with no action kept the rates. | It kept all that it left out. | The specification resets rates on every `MODIFY`. PI refuses such a `MODIFY`, so no client relies on the other way. |
| A row with no time-out had a `time_since_last_hit` of 0. | It was not watched. | Such rows are a cohort of their own, swept at 1,000 rows a second. Each costs the leader a watched row's memory. |
| A vacant role's config went with the leader. | It was only in memory. | It is stored with the role's election id. |
| An acknowledgement of an unknown digest got silence. | Its id was not checked. | It gets a stream error. |
| A file's clone session 0 could be read and not deleted. | Id 0 was always refused. | It is refused only if no such session exists. |

**Kept.** Forgotten election ids, missing packet-out metadata and `ReadRequest.role`: [the manual](../../../docs/reference/controllers.md#where-tasuki-follows-simple_switch_grpc) has the evidence from PI and from clients, which was read in their sources.
A pipeline that does not fit stays `RESOURCE_EXHAUSTED`, since 0.5.0 promises that. Rates for an action that does not read the meter are no mismatch: `v1model.p4` says that every hit runs it.

**Open, and not tried.** A default entry's direct counter and meter need cells for misses in the interpreter, the engine and the shards. Members of a value set with masks need a new form in entries files.

**Test.** `tests/p4runtime/test_specification.py`, `test_finer_points.py`, `test_partial_writes.py` and `test_finsy_pair.py`.
