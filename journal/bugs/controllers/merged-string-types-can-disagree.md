# Two string types that an edit merges can disagree

**Seen.** Found by a model that wrote none of the code. It was read in the code, and then shown with two types of two bits: the moved key's row is read under the other type's string.

**Cause.** Both types had given out the same number, and an edit does not renumber rows.

**Fix.** Types of one width agree while the upper half of their range lasts. An edit that merges types which disagree is refused as `data_loss`. Rewriting the rows was not tried.

**Test.** `test_no_edit_gives_rows_other_strings_unasked` in `tests/p4runtime/test_strings.py`.

**Cost.** None.

**What failed.** The first guard compared with the stored numbers, which follow an edit only at the next write. So it held one merge against every later edit.

An edit that parts two merged types, and a string that races a merge, were [fixed later](../entries-and-cells/parted-string-types-renamed-a-row.md).
