# A changed `const` was missed in a function, under a cast, or in an edited condition

**Found by** a model that wrote none of the code, on a real cluster, with 19 ways to renumber an enum [behind a `const`](an-enum-renumbered-behind-a-const.md).

**Seen.** A row that had blocked a key allowed it after an edit of bare JSON, which was not refused.

**Cause.** A site was named by its whole quote. p4c has no quote for a comparison that a function returns, a cast hides the field, and an edit of a condition's other half changes the quote.

**Fix.** Each comparison of a field with a constant also has a site of its own: the `const`'s name if the quote shows it, or the field's name if there is no quote.

**What it costs.** A changed literal in a function is now in doubt too. So were a direct call's argument and a literal past a condition's first line: their JSON is that of a changed `const`.
The manual now names them. An assignment that goes from one `const` to another is doubted as well, since p4c quotes only the value.

**What stays.** An edit that renames the `const` and changes it is not noticed. It looks like a comparison with another `const`, which is an ordinary edit.

**Tests.** `tests/p4/test_constants.py` has the three uses. The renamed `const` is expected to fail there.
