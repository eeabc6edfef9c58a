# A renamed type gave its rows to other strings

**Seen.** Found by a model that wrote none of the code. After an edit renamed a translated type, the row of "red" was read as "65535", and a MODIFY of "green" overwrote it.

**Cause.** Numbers were stored under the type's name, and a new string got one without a look at the rows. A row from a file or from HTTP could be taken in the same way.

**Fix.** Each field's type is stored, and a field takes its strings to its new type. No new string gets a number that an entry has. See [the decision](../../decisions/strings-follow-their-fields.md).

**Test.** `tests/p4runtime/test_strings.py`.

**Cost.** One search of the tables that have strings, at the first new string after an edit, an HTTP write or a change of leader. It was not timed.
