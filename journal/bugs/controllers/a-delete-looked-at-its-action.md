# A DELETE of an existing row was NOT_FOUND if its action had an unknown string

**Seen.** Found by a model that wrote none of the code. Controllers take that answer for "already gone", and the row went on forwarding.

**Cause.** The whole message was translated, although only a delete's key counts.

**Fix.** A delete's action is cleared before anything looks at it.

**Test.** `test_a_delete_ignores_the_strings_in_its_action`.

**Cost.** None.
