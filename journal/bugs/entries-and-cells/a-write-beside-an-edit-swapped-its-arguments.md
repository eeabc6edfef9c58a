# A P4Runtime Write beside an edit was stored with its arguments swapped

**Seen.** Found by a model that wrote none of the code. An edit reordered an action's parameters, which had `@id`. A Write of `route=111, hop=222` that was
under way got OK, and was stored, listed and met as `route=222, hop=111`. In the same way a DELETE took another row beside an edit that reordered two keys.

**Cause.** A batch turned ids into positions by the pipeline of one moment. The write noticed that the schema had changed, and checked the same positions against
the new one. The checks before and after a batch's entries, and its counters' epoch, were as stale.

**Fix.** Entries can no longer be written or checked without a `Confirm`, which is given the very release that the step is decided against
(`control/p4runtime/planning.py`). If the pipeline or the counters' epoch differs, what is left of the batch is planned again from its messages. Without `@id`,
a reordering also swaps the ids, and planning again would swap the arguments just the same. So an update with an id that has come to name something else is `ABORTED`.
Converting the planned rows by name was the other way. It would have needed a conversion for each kind of entity, and can do nothing for an update that only the new version allows.

**Test.** `tests/control/test_overtaken_writes.py`, and `tests/p4runtime/racing_writes.py`.

**Cost.** A batch that an edit of the pipeline overtakes is read twice. A long batch of usual rows is read again, by Python, only if one of its own tables changed.
